# Gateways divide one limit fairly among certificates, and refuse what would miss its deadline

**Status: current.**

An independent review found three faults in admission control.

- One bulk writer had 88% of another certificate's 200 transfers a second refused. A gateway's limit was first come, first served.
- Clients that timed out and resent at once never recovered from a surge. Our load generator never resent, so no test could show it.
- With `election = "1.5s"`, no commit was timely under overload, because the queue's length was a multiple of that timeout.

The third took only a setting of its own, `queue_delay_target` (ecff00b). This entry is about the other two (a03b669, 8b9e340, ceb2c73).

The figures are from the simulator, unless they say otherwise. It has three replicas, on links that carry 2,000 large operations a second, which is 2.2 MB/s.

## Why a collapse did not end

Four causes held each other up.

1. **The server did not know the deadline.** It kept a queue of 300 ms for callers who waited 200 ms. Every write committed, too late, and its resend committed again as a duplicate.
2. **A refusal is not cheap for a single gRPC call.** Nearly all the cost is in HTTP/2 and system calls. A caller that resends at once spends that cost once a round trip.
3. **Old retries counted against new transfers.** Requests in the duplicate pre-check used up the gateway's limit, and a resent id is soon only on disk.
4. **Each gateway had its own limit,** of which only a fifth of the cluster's throughput was assured. So one could refuse nearly everything while another idled.

The first is reproduced: the mutant `deadlines-are-ignored` collapses. The others are from reading the code. We did not measure their parts one by one.

## Deadlines

A request carries its remaining time. The gateway refuses it if Little's law says that the queue is longer than that.
That alone would let callers fill the queue until all of them were just too late. So while a queue stands, a caller with a short deadline also gets a smaller limit.

| Each attempt's timeout | Goodput while a backlog drains, with clients that resend at once |
|---|---|
| 100 ms | 80 to 95% of capacity |
| 200 ms to 1 s | 100%, and no timeouts |

The primary refuses too, just before it proposes. Its first rule predicted that a batch would take as long as the last entry had. In the lab, that refused about a thousand patient
writes on each replica just after a pause, when the pipeline was about to empty. The prediction is now at most `queue_delay_target`.

The smaller limit at first had no minimum. One seed of the simulator showed a light load being refused, because lost frames had made it look saturated at a tiny throughput.

We did not merge a resend with its first copy at the gateway. That needs a table of the ids in flight, on the commit path, and deadlines make such resends rare.

## Throughput is measured after execution

A gateway used to take the log's growth for the cluster's throughput. But while execution is the bottleneck, the log grows by whatever is admitted, until the primary's window is full.
So admitting more raised the limit, and refusing lowered it. The limit covers the target delay plus the baseline, but is smoothed over the target delay alone, so that feedback was unstable.

With execution saturated in the simulator, successive seconds committed 94, 130 and 40% of capacity. Gateways refused everything for 0.7 s at a time, until the queue was empty.
The measure now leaves out the committed entries that wait for execution (8ae12ee), and the same seconds commit 91, 104 and 98%. While execution keeps up, nothing changes.
The price is that a follower whose own execution is slow sees a lower throughput, as one with a slow link always did.

## Refusals are paced

A refusal can't be made much cheaper than the call that carries it, so it is made slower. Each certificate gets 2,000 prompt refusals a second from each replica, and further
ones are held for most of the caller's remaining time. That is back-off, done by the server. The Go client pauses before it returns a refusal of its own, for the same reason.

## Fair shares

All writes wait in one first-in, first-out queue. So a tenant's share of the unanswered bytes is its share of the throughput, and it is enough to share bytes.

| Option | Result |
|---|---|
| A fair quota at each gateway alone | Not built. A certificate that uses four replicas would get four times as much as one that uses one. |
| Fair queueing at the primary | Not built. Much of the queue is on links and disks, after the proposal. It also needs a batch for each certificate. |
| Gateways report their holdings, and each computes the division | Kept. Two greedy certificates, on three replicas and on one, got about 1,100 and 1,000 a second. A certificate that offered 700 a second got all of it. |

The rule of `flow.FairQuota` is one line: a tenant may take more if the quota would have room with every larger tenant cut down to its size.
A gateway that holds under 16 KiB and sees no queue sends no report, so the reference load sends none.

Three things went wrong on the way.

- **Writes larger than the limit.** Each gateway admitted one 1 MB write, because each held nothing, and then all were late. A gateway now compares its peers with what it would hold afterwards.
- **The reset of the limit.** A batch that was overdue dropped the limit to its minimum, even when a long queue explained the wait. That refused the modest certificate too. The reset now needs a wait that the queue does not explain.
- **A queue that is longer than the limit.** After a flood or a pause, a modest certificate's holdings grow with the delay, and exceed its share of the limit. Any tenant but the largest may now hold three quarters as much as the largest.

## Leaving a replica

A client can't tell a local overload from a general one, and moving in a general one only adds handshakes. The gateways' reports can tell. So a refusal says `try_another` once this gateway has
refused for a second while most others have had no queue. The Go client treats that like any failed request, and needed three lines for it.

## What was deleted

Partial refusal, on both sides. The client's backlog estimate and deadline mode. All the state that the clients in one process shared: the limits on dials, on spares and on starting writers.
One rule of the backlog estimate stayed. Without it, 100 clients on a starved replica lost 350 to 450 of 7,500 calls: a small batch must wait while the last request is late.

## On real processes

These runs shared a machine of 32 cores whose load was 100 to 170, so they show only the direction.

| Beside a certificate that sends 200 transfers a second | In the review | Now |
|---|---|---|
| A bulk writer of 1 MiB batches: transfers that failed, with a deadline of one second | 88% | 13 and 19%, in two runs |
| 100 readers of the log: p50 | 3 ms became 46 ms | 3 ms became 8 ms |

In `noisy-neighbour`, the certificate at 200 a second lost nothing after the onset in three runs. The one at 5,000 a second, a seventh of the capacity, lost 500 to 2,000 transfers in each run.
Each loss led to a fix, and the last fix has not been measured. `retry-storm` gave every write its receipt, but drained at 56% of capacity with the Go client, and 62% with stock gRPC.
The gateways' queue was about 300 ms, but the generator was short of processors and ran 2 s late, so attempts timed out inside it.
On a nearly quiet machine [both failed too](overload-on-shared-links.md).

## What is still wrong

- **The first two seconds of a flood, on a slow cluster.** The burst allowance is at least 3 MiB, which is over a second's work at 2.2 MB/s. Until it has drained, a modest certificate's writes are late or refused.
  A smaller allowance would refuse ordinary bursts on a fast cluster, and an idle cluster does not know its capacity.
- **Fair shares are not fair latency.** Beside a bulk writer, every certificate waits for about `queue_delay_target`. A caller whose deadline is shorter than that is refused.
- **A queue in front of the API is invisible.** If a replica is short of processors, requests wait in its sockets, and a relative deadline does not show that wait.
- **With writes that are larger than the whole limit,** only one is in progress at a time, and goodput was about 65% of capacity.
