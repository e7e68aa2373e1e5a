# After a repeated `init` and a power cut, the disks that it had seated counted as replaced, and the cluster stalled

**Status: fixed.**

**How it showed.** Seed 5691, at 2347f0b. `init` was interrupted, two disks were wiped, and a repeated `init` seated the new disks. The power failed
before any disk had recorded that the last founding had committed, and two other disks went back to old images. All five replicas ran, and none ever
called the roll.

**Cause.** [The new rule on replaced disks](../old-machines.md) distrusts a disk if *any* listed roster seats another in its slot. The earlier
founding's roster was still listed, so the two new disks counted as replaced, and too few were left.

**Fix.** The rule leaves out the rosters before a repeated founding. A founding hears every slot, and goes on only if none knows of a commit, so the
disks that it replaces have acknowledged no write. The specification begins after the founding, and is unchanged.

**Test.** `TestOnlyARepeatedFoundingSettlesWhichDiskWasReplaced` in `internal/vsr`. The seed passes again.

**Cost.** None.
