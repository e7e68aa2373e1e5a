# After the primary had stood still, receipts were dated early by the length of the stall, although every clock was right

**Status: fixed.**

**How it showed.** While [very slow processors](stall-overload-deposes-every-slow-primary.md) were being simulated, some entries were dated up to 0.95 s before the true time.
An independent review found that a pause of the primary for 0.3 s is enough for 0.2 s. [The promise](../../docs/guarantees.md#clocks) is 0.1 s plus the network's delay, and the network was fast.
Only the time on receipts was wrong. It never went back.

**Cause.** The primary's time is at most 0.1 s ahead of what its peers' readings prove, and a reading was taken to be new when it was read. After a stall, the next readings had waited for as long as the stall,
and they replaced better ones. After a stall of over two election timeouts no reading counted at all, so the time stood still, and the primary proposed with it.
The simulator's oracle allows for the wait of a message, and for a primary that has just resumed, so it rarely noticed.

**Fix.** The reading from before a stall stays in use until it expires (`beforeStall` in `internal/consensus/clock`). That trusts the primary's monotonic clock for no longer than before.
After a stall of over an election timeout, a replica proposes no write until a quorum has answered a read that it began on waking (`readingsMayBeOld` in `internal/replica`). Those answers bring new readings. Nothing waits for clocks to agree.

**Tests.** `TestAPrimaryThatWasPausedDatesEntriesCorrectly` and `TestPrimariesWithVerySlowProcessorsDateEntriesCorrectly` make neither allowance. Both fail without the fix, and the second fails with its first half alone.

**A gap in that fix.** The second test passed by luck. At 16 of 480 starting moments every reading waited, without any long stall, and entries were dated up to 254 ms early. [Delay no longer counts as skew](../ask-the-clocks-after-a-post-arrives.md#dating).

**Cost.** A primary that keeps its place through such a stall holds writes for one more round trip. One that stalls again within each such round trip [proposes nothing](stall-stuttering-primary-is-replaced-late.md) until it is replaced.
