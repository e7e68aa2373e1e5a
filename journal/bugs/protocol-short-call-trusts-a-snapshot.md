# `resume` and `cold_start_wait` lose writes if one of three disks is a snapshot and the other holders stay down

**Status: partly fixed.** [A copy of a directory now has no history](../a-copy-has-no-history.md), and cannot cause this. What remains needs a disk that has gone back unseen, and is [a stated limit](../../docs/guarantees.md#the-limit). [A check of the stated limits](../checks/limits-that-were-never-run.md) confirmed it. It takes three faulty members of five.

**How it shows.** Replicas 0, 1 and 2 commit a write, and the power fails. The first two stay down, and the third is restored from a snapshot, with its watermark. Replicas 2, 3 and 4 then go on without the write.

**Cause.** A short call trusts a quorum of disks. These three hold just what they would hold if the write had never been made.

**What was tried.** [Watermarks](../watermarks-and-the-short-call.md) expose a snapshot unless they go back with it. No rule among the replicas can do more (the run `cold-no-marks-five`), so the default [waits](stall-cold-start-awaits-every-seated-member.md).

**Test.** `TestAShortColdStartLosesAWriteOnlyBesideAnImageThatNothingExposes` checks both sides.

**Cost.** Whoever goes on without some members must first rule out snapshots.

**Still open.** [The last attempt](../a-name-outlasts-a-restore.md#snapshots-of-machines) failed too. `TestResumeLosesNoWriteBesideASnapshot` is expected to fail.
