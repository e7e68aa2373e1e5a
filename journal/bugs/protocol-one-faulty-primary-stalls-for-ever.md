# A primary that could not reach two healthy followers took their seats, and when it died, four healthy replicas stalled for ever

**Status: fixed.**

**How it showed.** The primary lost its links to two followers for longer than `vacate`, as when the link between two sites fails. It kept its quorum, vacated
both seats, and later died. Two voters were left, and a roll call awaited the dead primary.

**Cause.** `abandoned` went by the primary's own links. The simulator missed it because it asked for progress only after healing everything, or of a quorum that had kept its seats.

**Fix.** A seat is vacated for silence only if no replica hears its holder (`internal/vsr/silence.go`). Followers report which seated voters poll them. If a link fails
only toward the primary, its voter has no reason to poll, so heartbeats tell it that it is not heard, and it polls then. A voter that nobody can reach says so in its polls,
and loses its seat as before. The specification allows a vacancy at any time, so it needs no change.

**Test.** The script `lonely-primary`, with links that fail in both directions and in one.

**Cost.** Three new fields in messages, which an older build ignores. A voter that some replica hears is awaited in a cold start.

**What remains.** While the links are down, the two followers serve no clients.
