# A slow rebuild with random ids may never end without disk space for the log that grows meanwhile

**Status: open.** It is what [the fix for kept receipts](storage-kept-receipts-outrun-a-rebuild.md) leaves. It loses no write, and status says that the copy is falling behind.

**How it shows.** In the simulator, a wiped replica copies at 1.25 times the log's rate, under transfers with random ids and memos of 80 bytes. On a disk of 100 MiB it votes after 163 s. On one of 9 MiB it has more left to copy after 210 s than at the start. That disk suffices at 2.5 times the log's rate.

**Cause.** A copy that follows the latest checkpoint fetches each record twice: in its segment, and as a receipt. Only an early pin avoids that, and a pinned copy stages all the log until it installs its target. So `hasRoomToPin` in `internal/rebuild` refuses a pin that would not fit. In the run on 9 MiB it refused 28 times of 29, and the one pin was lost.

**Fix to try.** Let the receiver thin the segments that it has already copied, in place of fetching their receipts. It would then fetch each record once, and stage no log. No fix was tried.

**Test.** `TestASlowRebuildEndsWithoutRoomForTheLogThatGrowsMeanwhile`, in `internal/testing/sim`, is expected to fail.

**Cost.** None, since nothing has changed.
