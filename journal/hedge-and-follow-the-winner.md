# The Go client hedges an overdue request, and follows the winner

**Status: current.**

## The problem

A late response does not say whether the replica or the whole cluster is slow. The client [tried to tell](fast-client-failover.md), with timed pings and with
probes that had to overtake the late requests. Then it closed the link, and sent everything again. A wrong verdict threw work away, so
[more rules](slow-is-not-failed.md) excused large responses, thin links and slow writes. And a replica that lost only some requests was never suspected.

## The design

A batch that is overdue goes on the spare too, and the link that answers first becomes the active one. The first copy is never cancelled, so a false alarm costs one copy.

| Objection | Answer |
|---|---|
| A slow primary makes every batch late, and doubles the load. | The retry budget pays, which caps hedges at a tenth. A window also stops the hedges until the oldest is answered: in a pause of 3 s, 32 of 1,000 writes were copied, where the budget allowed 456. |
| "Refused" needs both copies to agree. | A failure counts only when no other copy is in flight. A copy that is lost leaves the batch in doubt. |
| The copy that runs second may be answered first, as a duplicate. | The client then waits 6 ms and a round trip for the other response, and takes its receipt. It does not just clear the flag, since the application may really have sent the id before. |
| Before cluster version 5, the loser may run after its id has expired. | Both copies name one horizon, and the loser counts as an attempt in doubt. |
| A client with an empty budget could never leave. | After 0.6 s with no response, the oldest batch is hedged free, one at a time. |
| A quiet client has no spare, and 40,000 would dial in one slow second. | The clients of a process take turns: 16 in half a second, and 8 more for each that moves. Clients in separate processes still all dial, as they did before. |

## Figures

[The score](grey-score.md) has a second model of a client, which shares the real one's timer, window and budget. It keeps a spare, and its dials take no time.

| Clients | Miss, of 150 | Stall | Late failures | Runs with a needless view change, of 80 |
|---|---|---|---|---|
| Neither retry nor hedge, at 0286c766 | 22 | 6 | 3,871 | 1 |
| Retry as the Go client does, with the gateway's resend | 15 | 3 | 2,432 | not run |
| Hedge too, with or without that resend | 7 | 1 | 4,990 | 0 |

So hedging halves the misses, but **doubles the late failures**. Three seeds have nearly all of those: 1022, 1074 and 1113. In the last two the primary throttles writes for a faulty follower.
We guessed that the model lacked the real client's caution under overload. Adding that left 4,909, and the cause is not known.

Real processes ran 3,000 transfers a second on two saturated cores, alternately, against the same servers. No call failed.

| Worst second's p99 in the worst site, ms | 0286c766 | Hedging |
|---|---|---|
| Steady | 81, 93, 58 | 57, 51, 73 |
| A follower freezes | 51, 46, 46 | 57, 36, 48 |
| A follower is cut off from its peers | 161, 442, 178 | 62, 52, 69 |
| A follower is killed | 78, 86, 81 | 107, 63, 66 |
| The primary freezes | 643, 610, 635 | 680, 664, 557 |
| The primary is killed | 153, 155, 108 | 154, 108, 122 |

Hedges were 0.1 to 0.6% of what was sent in the calm phase of `calm-after-overload`, and 4 to 8% while its processors were saturated. In the backlog of `retry-storm` they were under 0.1%.

## What hedging did not replace

We expected the balancer to shrink by a quarter. It went from 2,659 lines to 2,524, and the client as a whole grew.

- **Pings.** A quiet client must decide when to dial. Without a ping it would dial after 0.3 s of any lateness, or leave a frozen replica only after 0.6 s. A read of the log has no latency to race.
- **The empty write under overload.** A replica that sends its clients away holds no request to race against. A real batch in its place would put the backlog on the links that the quorum needs.
- **A back-off.** A large request holds up the ping behind it. One number is left, which doubles with each link that is dropped.

## A crowd's failover

In `targets/crowd`, the 8,000 clients of a wiped replica all dialled its neighbour, and took nearly 4 s to connect. A process now sends each further
hundred to the replica that the fewest are dialling. They return to the nearest later, at leisure, which costs most of them a second handshake.
These runs alternated on a machine of 32 cores that ran nothing else, *unchecked*, at 8c9ca2c1. No call failed in any.

| p99, ms | Steady | Worst second | From 2 s after the wipe | Other sites, in the first 2 s |
|---|---|---|---|---|
| All dial the neighbour | 65, 56, 43 | 3,703, 3,867, 3,834 | 770, 692, 721 | 123 to 187 |
| They spread | 47, 43, 40 | 1,802, 1,548, 1,425 | 338, 194, 215 | 672 to 926 |

The aims of 15 ms and 1 s are missed. The handshakes now saturate the one machine: the generators ran up to 0.6 s late, which the other sites' clients feel too.
A quiet client's call costs its generator 47 µs, of which system calls are 29%. The rest of that profile is flat.
On 16 shared cores the steady p99 was 479 ms, and the generators ran half a second late. Such a run measures the machine.

## A caller that is a deadline behind

On those 16 cores, `calm-after-overload` failed with hedging and also at 0286c766: no write was sent for 13 s. The generator had fallen 2 s behind, so each call had microseconds left.
"One call may always go" admitted it, and it woke a thread and expired in the queue. That cost so much that the generator never gained.
After a batch has expired unsent, the client now refuses such calls at once. The longest gap was then 0.17 s.

## What went wrong on the way

- A window of one hedge delay made the last calls wait for a distant spare's first response: 29 ms, against a limit of 28. It now includes the spare's round trip.
- Hedging only after a millisecond without responses, in case one lay unread, meant that a stream of answered writes kept a hung read from being hedged.
- A better replica's ejection ended while the old link was finishing a batch of 20 s. The new spare displaced that link, and the batch began again. Nothing is now dialled while a link drains.
