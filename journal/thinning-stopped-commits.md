# Thinning stopped every replica at once

**Status: current.**

**The problem.** In `targets/floor`, d13fc58e stopped commits for 230 to 500 ms during the rebuild, where 21020fdc stopped them for 17 to 59.

**Two wrong guesses.** Both changes were kept, because each removes a real hazard. Neither has a measured gain: with both, the gap was still 173 ms.

- The scan of expired segments went through the page cache, on a disk that reads 8 MiB ahead. It now reads directly, 256 KiB at a time.
- A checkpoint that a rebuild asks for can end a thinning, for which execution then waits. The primary now declines the request while it is thinning.

**The cause.** The gaps came two seconds after each checkpoint, with or without a rebuild. The donors answered polls late too, and polls touch no disk. So whole processes were stopping.

The oldest segments hold the openings of accounts. Each leaves a receipt, and those of UUIDv7 ids wait in memory until the segment's end. They were appended to one slice, of up to 130 MB.
Go cannot preempt the copy by which a slice grows, and fresh memory is slow to touch in a virtual machine. A collection that began meanwhile stopped every other goroutine until the copy had ended.
All replicas thin the same segment at the same time, so no quorum hid that.

**The fix.** The receipts wait in pieces of 4,096. The index's thinning allocates its list once.

| `BenchmarkSieveOfOpenings`, alternately, on two cores of a busy machine | Before | After |
|---|---|---|
| The longest pause of another goroutine that allocates, ms | 352, 182, 164 | 11, 8, 9 |
| Allocated, MiB | 755 | 142 |

In one run each of `targets/floor` on a busy machine, the longest gap fell from 173 to 18 ms, and p99 during the rebuild from 127 to 42 ms.
