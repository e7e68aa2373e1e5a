# Fronts hold the connections, and relay calls in batches

**Status: current.**

## The problem

With 40,000 sessions on the voters, a wipe made 8,000 of them shake hands at once, and the worst second's p99 was 1.3 to 8.3 s.
A prototype put stateless processes before the replicas, and kept it under 100 ms in twelve runs of fifteen. The prototype served neither history nor pages,
trusted a front with any name and with the admin's rights, and cut the list of revocations at 65 KB.

## The seam

The port's `Backend` had 29 methods, one of which took a callback. A front implements `api.Upstream` instead: `Submit`, `Read` and `Page`, and a few cached values.
Everything above that seam is the replica's own code.

- **One verb, `VERB_RELAY`, carries a list of calls,** each with its caller, its deadline and its checksum. A replica answers each call separately,
  and fails the batch only if no call succeeded and another replica might do better. The prototype coded refusals as false receipts, and lost their messages.
- **A page is a request of the batch stream, run on a session of the caller's own.** So a replica has no second copy of the rules for pages.
  A reverse proxy for the paged calls was considered. It would have had no failover, no check for a cluster that has gone back, and no way to serve the batch stream.
- **The Go client carries the batches.** A front's own connection pool would answer calls one by one, but would repeat the client's failure detector and hedging.

## A slow call must not hold up its batch

A batch has the calls of many certificates, and one certificate's call may wait for the disk or for its own send window.
Both designs ran `fronts-noisy-neighbour` once, unchecked, on 18 cores:

| Design | Transfers that the modest certificates lost: onset, bulk, old retries | Their p99 in the bulk, ms |
|---|---|---|
| One response a batch. A certificate that was slow or refused moves to a second connection for 5 s ([patch](fronts-slow-lane.patch), against 24ce4dc6) | 1,144, 236, 0 | 651 |
| **Partial responses,** on one connection | 0, 0, 0 | 610 |

The slow lane needs a first victim before it acts, and its second client must share its evidence with the first on every call.
Partial responses need no timer. Once a call has succeeded, each call that ends puts a reply in the session's outbox unless one is there, and the writer sends whatever has ended.

A first version failed the whole batch if every call was refused with `try_another`. The client answers that by limiting all its calls, so one noisy certificate could have locked out the rest.
No overload fails a batch now.

## Admission, retries and revocation

- Replicas decide the shares. The front only keeps a refused certificate's further calls off the link, by AIMD, and shares the link when a queue has stood on it for half a second.
- An attempt outlives its caller by 2 s, and identical retries wait for it. With this, `fronts-retry-storm` drained its backlog at 18,363 receipts a second, against a capacity of 18,334.
- The log's list of revocations has at most 64 KB, so one response carries all of it. The prototype's limit came from reusing the form that must fit in a TLS extension.
  The poll is a linearizable read, and the lease counts from when it was sent. Neither a replica that is cut off nor a late answer can then extend it.
- `seen` is checked by a relayed read, whose answer becomes the front's own evidence. The time of a record comes from the replica and never from the caller.
  Nothing checks a caller's claim about an expired record, so one caller could otherwise have made the front refuse every replica.

## A saturated front

Calls that a front has no time for wait in the kernel's buffers. A ring of the thread's eventfd waits in the same queue, so its delay is the lag.
While the lag stands, every certificate gets the same allowance of calls.

**Wrong guess: that refusing would let a front catch up.** The first version refused up to nine calls in ten. In four runs in which the host took processors away from
the machine, between 0.7 and 1.6 million of about 2 million calls failed and the replicas' load fell to match. p50 was still 0.1 to 1.2 s, and a call cost 62 to 71 µs, as an answered one did.
Reading, decrypting and writing are most of either. A refusal helps only if its caller pauses or leaves. So a front refuses about a quarter at most, after half a second of lag over 100 ms.
If that does not help, [it sends connections away](a-saturated-front.md).

## The cost of a call

`BenchmarkColdCalls` has one front, 8,000 connections and 12,000 gRPC transfers a second. It ran on shared processors, once for each row, so only rows of one group can be compared.

| Change | µs a call | Allocations | Live bytes a connection |
|---|---|---|---|
| 01fd7918 | 71.8 | 57 | 14,800 |
| A transfer goes from bytes to bytes without messages, and a socket's calls allocate nothing | 64.4 | 28 | 15,000 |
| 613f4b52, with memoized headers, and a writer that sleeps 1 ms between writes | 53.9 | 10 | 11,500 |
| The connection to the replica is read and written on the port's thread | 47.3 | 10 | 11,500 |

The last change took context switches from 0.30 a call to 0.12. Before it, the upstream's goroutines, their wake-ups and their system calls were 37% of the profile.
A thread that is behind reads its sockets in turn, so it would have read the replica's answers once in 8,000 sockets. It tries that socket in every full round instead.

[These variants](fronts-variants.patch), against 8899b13d, ran the steady phase of `targets/fronts` on a machine of 32 hardware threads, three times each. That machine was 77% busy.
The figures leave out the first round, in which the host took processors away.

| Variant | µs a call | p99, ms |
|---|---|---|
| None | 66.6, 67.0 | 60, 42 |
| Naps of 1 ms | 66.7, 66.6 | 55, 45 |
| `GOGC=300`, which takes a front from 290 MB to 520 | 67.7, 67.9 | 46, 63 |
| Huge pages | 63.4, 63.9 | 35, 42 |
| Only the writer on the port's thread | 60.8, 62.2 | 36, 57 |
| All four | 57.4, 55.3 | 36, 36 |

I expected most from the collector and the naps, and they gave nothing.

A single `GetBalance` costs 50.7 µs in the same benchmark. Its messages are about 4 µs of that, which did not pay for a second path of its own.

Separately, a replica ran one turn of its loop for each relayed call, and those turns were 18% of its profile. A batch now takes one turn.

**The roofline.** In the benchmark's last profile, of 44 µs, the kernel's write takes 11.5, which on loopback includes delivery. Its read takes 2.4, its polls and naps 2.5, and TLS 5.5.
So 22 µs are not ours. HTTP/2 takes about 7, the collector 3, decoding twice 2, the front's own bookkeeping 2.5 and the way to the replica 3. Almost all of that is misses of the cache,
since each connection has been idle for most of a second. `crypto/tls` does not allow a connection's state to be kept in fewer lines, so [the front prefetches them](fronts-under-a-crowd.md#prefetching-and-reuse).

## At 9f6ff7cb

[Later figures](fronts-under-a-crowd.md#where-it-stands) replace these. `targets/fronts`, unchecked, with a million accounts and 300 MB of history, on the same machine of 32 hardware threads, which ran everything and was 74% busy.
The two layouts alternated. No call failed in any run, and a connection took 14.6 KB.

| Each front has | µs a call | Steady p99, ms | Worst second: wipe | Hung follower | Killed front | Killed primary |
|---|---|---|---|---|---|---|
| **One port thread** | 54, 54, 55 | 33, 31, 33 | 41, 36, 51 | 205, 38, 42 | 152, 121, 174 | 117, 123, 150 |
| Two | 64, 64, 64 | 63, 31, 31 | 104, 56, 55 | 44, 37, 40 | 200, 164, 202 | 152, 131, 144 |
| The target | 35 | 5 above about 21 | 100 | 100 | 250 | 100 |

A second thread must pass its calls to the first, and both then wake for fewer calls each. So several small fronts cost less than one large front.

- **A killed primary misses.** The election alone leaves direct clients a gap of 65 to 100 ms, and a front then needs about 20 ms to write the answers that have piled up.
- **One hung follower in six took 205 ms.** That is about when the client's ping gives up, so a hedge probably did not happen. The cause was not found.
- **The steady p99 and the cost miss.** The generator, which does little but write and read, took 59 µs a call in the same runs, and was itself 6 ms late at p99. Only separate machines can show how much of the excess is the front's.

At e20f7468, `fronts-faults`, `fronts-noisy-neighbour` and `fronts-retry-storm` each passed one checked run on 18 cores, with all their targets.
The modest certificates' p99 was 582 ms, against a limit of 600 that the earlier run had missed.
