# A review of the cold start, and of the client port's own HTTP/2 server

**Status: current.**

An independent review read the watermark, the short call, `resume`, `salvage` and the new code of the client port, at `46add0a`. It found no way to lose an
acknowledged write within [the guarantees](../../docs/guarantees.md), to use a token of `resume` twice, or to make a sound disk seem to have gone back.

## What was fixed

| Fault | Cause | Test that failed |
|---|---|---|
| A valid client was denied when two of its TLS sessions resumed at once. | To save memory, the port erased each parsed certificate after the handshake. But crypto/tls takes a resumed session's certificates from a cache that the whole process shares. The erasure was also a data race with the check for revocation. Now only a full handshake's certificates are erased. | `TestResumedSessionsOfOneCertificateDoNotDisturbEachOther` |
| `init` never finished, if the power had failed just after an earlier founding committed. | A disk was vouched for, and so had to move its watermark on before it acknowledged anything. But it knew of no commit, and so wrote no watermark. Now it writes the new view with the old point. | The script `init-after-a-watermark` |
| Abandoned handshakes from a client's own address made each new connection close the one before it. | The port closed the oldest connection that had not begun its handshake, even if that was also the newest. Now it spares the newest quarter. | `TestAbandonedHandshakesLeaveANewConnectionTimeToBegin` |
| The guarantees said that a cluster of three seats restarts with one old image. | A watermark makes that image count as blank, so a third disk with history is needed. The rule is right, and the page now states it. | None. The script `image-among-three-seats` shows the rule. |

## The tests

- **Seed 1614 at `2c6c886`** reported that a correct replica was outvoted. The simulator had flipped bit 14 of the same running hash on two replicas, which then confirmed each other.
  The guarantees exclude that case, so the fault generator was wrong. It no longer flips the same bit of a word twice, and the seed passes at that commit with this change alone.
- After one `resume`, the oracle excused every later short call of the same process. It now excuses only the call that the operator confirmed.
- The deleted test of the HTTP/2 meter had checked the charge for each stream, body and unread frame. `TestHeadersBodiesAndUnreadOutputAreCharged` does that again.
- Python's gRPC library (1.51) worked against `ledgerlog dev`, with and without TLS: 3,000 concurrent calls on one connection, expired deadlines, large batches, errors and a tail.

## What was left

- An idle HTTP/2 connection is no longer closed after five minutes, and a small gRPC call no longer has a time limit for its body. The limit on connections and the quota still bound both.
- The watermark is read at the start and written at an orderly stop with no time limit. So a device that hangs at those moments holds up the process.
- Two injected errors in the table of accounts could still hide the same account on two replicas. No seed is known to do that.
