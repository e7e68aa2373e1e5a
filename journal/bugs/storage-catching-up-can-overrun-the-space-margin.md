# A replica that catches up on a nearly full disk can stop for lack of space

**Status: open.** Found by [the work on slow rebuilds](storage-catching-up-frees-no-space.md). It has shown only in the simulator, and loses no write.

**How it shows.** A slow rebuild with random ids runs on a disk of 17 MiB, with the simulator's usual margin of 128 KiB. The replica stops with "thin expired history: no space left on device", although no other program uses its disk. With 18 MiB, or a margin of 256 KiB, the rebuild ends.

**Cause.** Not traced. The margin must cover all that is written between two measurements of the disk, and the simulator executes a staged log almost at once. A server's margin is 8 MiB, but its thinnings are larger too.

**Why it is not fixed.** It is not known whether a real disk can be overrun in this way. No fix was tried.

**Test.** `TestASlowRebuildNeverRunsOutOfSpaceWithTheSimulatorsUsualMargin`, in `internal/testing/sim`, is expected to fail.

**Cost.** None, since nothing has changed.
