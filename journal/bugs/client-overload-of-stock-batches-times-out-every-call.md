# Under an overload of stock `Submit` batches, nearly every call times out, and none is refused

**Status: fixed.** Found by an independent check of the API.

**How it showed.** One replica was sent batches of 200 transfers at three times what it could decode, with deadlines of 1 s. Only 2 to 4% of its capacity got receipts, and the other calls ended in doubt.
Release e27a0155 collapses too, but refused some calls before there were [turns at decoding](ports-one-certificate-takes-the-processors.md).

**Cause.** Only memory bounded the queue for a turn at decoding, so each call got its turn just as its caller gave up. Admission control lay behind that queue, and saw an idle replica.
The RPC library also began to count a call's timeout only after the wait.

**Fix.** A write waits for its turn for at most a third of its timeout, or of the 2 s for which a replica holds a write. It is then refused as `OVERLOADED`. The wait counts against the timeout.
A bound of `queue_delay_target` was not tried, since it would refuse short bursts of large batches whose callers have time.

| Calls a second; five replicas on two cores of a busy machine | Capacity | Receipts at three times that |
|---|---|---|
| JSON, before | 237 | 5 |
| JSON, after, twice | 171; 184 | 181; 176 |
| Binary, before | 476 | 18 |
| Binary, after, six times | 394; 560; 566; 474; 504; 521 | 256; 503; 261; 317; 294; 230 |

With binary bodies, only one run of six kept 80% of the capacity, on two cores that the generator shared. The scenario `overload-of-stock-batches` gives the replica its processors, and there it keeps 90% or more, and no call times out.
[Later changes](../overload-on-full-links-and-in-batches.md) made its refusals cheaper and sooner. That entry also has a run of five such replicas on a full machine, which kept only 65%.

**Test.** `TestAWriteThatGetsNoTurnAtDecodingIsRefused` and `TestTheWaitForATurnCountsAgainstAWritesLifetime`, in `internal/front/api`.

**Cost.** A burst that takes over 0.5 s to decode is now partly refused, whatever its deadlines. A larger `queue_delay_target` raises that bound.

**Limits.** Reads still wait for a turn until their callers leave. The replica's count of refused operations leaves out these refusals.
A write that has waited for its turn, and is then sent to the primary, may still be held for 2 s from then.
