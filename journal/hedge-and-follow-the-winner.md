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

## What hedging did not replace

- **Pings.** A quiet client must decide when to dial. Without a ping it would dial after 0.3 s of any lateness, or leave a frozen replica only after 0.6 s. A read of the log has no latency to race.
- **The empty write under overload.** A replica that sends its clients away holds no request to race against. A real batch in its place would put the backlog on the links that the quorum needs.
- **A back-off.** A large request holds up the ping behind it. One number is left, which doubles with each link that is dropped.

## What went wrong on the way

- A window of one hedge delay made the last calls wait for a distant spare's first response: 29 ms, against a limit of 28. It now includes the spare's round trip.
- Hedging only after a millisecond without responses, in case one lay unread, meant that a stream of answered writes kept a hung read from being hedged.
- A better replica's ejection ended while the old link was finishing a batch of 20 s. The new spare displaced that link, and the batch began again. Nothing is now dialled while a link drains.
