# A slow rebuild with random ids could never end without disk space for the log that grew meanwhile

**Status: fixed.** It is what [the fix for kept receipts](storage-kept-receipts-outrun-a-rebuild.md) leaves. It loses no write, and status says that the copy is falling behind.

**How it showed.** In the simulator, a wiped replica copies at 1.25 times the log's rate, under transfers with random ids and memos of 80 bytes. On a disk of 100 MiB it votes after 163 s. On one of 9 MiB it has more left to copy after 210 s than at the start. That disk suffices at 2.5 times the log's rate.

**Cause, as the code then stood.** A copy that follows the latest checkpoint fetches each record twice: in its segment, and as a receipt. Only an early pin avoids that, and a pinned copy stages all the log until it installs its target. So `hasRoomToPin` in `internal/replica/rebuild` refuses a pin that would not fit. In the run on 9 MiB it refused 28 times of 29, and the one pin was lost.

**The first fix.** A copy that needs a pin and lacks the room fetches the old receipts first, and lets new segments expire unfetched. It then passes over the segments again, and pins when it lacks only the receipts of that pass.
So the staged log no longer grows with all the receipts ever kept.

The copy then installed its checkpoint, and filled its disk with 70 runs of the id index, each of 76 KiB for 500 ids. Their compaction was paced until no space was left to run it.
Compaction is now urgent once the runs' fixed blocks exceed the space that it has left. Making the staged log wait for the index changed nothing, since only new ids give the pacer credit.

The replica on 9 MiB now votes after 113 s.

**What that left.** The log of that last pin had to fit: 1.3 MB here, against 0.7 MB of retained segments. It grows without bound as the link's rate nears the log's. Only thinning at the receiver would avoid it, and that needs the accounts, which the receiver has not loaded.

**Fix.** If the staged log would not fit, the receiver has the primary slow the writes until it does. Receipts always go first, so the special order is gone. See [the decision](../pin-when-following-stalls.md).

**Tests.** `TestASlowRebuildEndsWithoutRoomForTheLogThatGrowsMeanwhile`, `TestASlowRebuildEndsWithoutRoomForTheLogOfItsLastPin` and `TestARebuildEndsAlthoughItsDiskHasNoRoomForTheLogAtItsFullRate`, in `internal/testing/sim`.
In the second, at 1.15 times the log's rate on 13 MiB, the replica used to have no vote after 330 s.

**Cost.** Such a copy slows writes: by about a tenth in these runs, and to an eighth at worst. The replica on 9 MiB votes after 138 s.
