# After a repeated `init` and a power cut, the disks that it had seated count as replaced, and the cluster stalls

**Status: fixed.**

**How it showed.** Seed 5691, at 2347f0b. `init` was interrupted, two disks were wiped, and a repeated `init` seated the new disks. The power failed
before any disk had recorded that the last founding had committed, and two other disks went back to old images. All five replicas ran, and none ever
called the roll. No write had been acknowledged.

**Cause.** [The new rule on replaced disks](../old-machines.md) distrusts a disk if *any* listed roster seats another in its slot. The earlier
founding's roster was still listed, so the two new disks counted as replaced, and too few were left. So this stall came in with that rule, which stays
because the bug that it fixes loses writes.

**What was tried.** 049d137 left out the rosters from before a repeated founding, since no write had been acknowledged under them. The seed then
passed, and so did 9,600 others. But an independent review lost a write with it, and it was undone. A repeated founding may never commit. The disks
that it would have replaced can then return and acknowledge writes, and later the abandoned disks count against them. The scripts
`abandoned-founding-returns` and `abandoned-founding-no-wipe` show that, and pass with the rule as it is.

**Fix.** The rule stays as strict as it was, and the disks now keep what it needs.

- A disk stores the commit of the entry that gave it another disk's slot, before it votes. After a power cut it reports that commit, so the earlier roster is no longer listed. Until it has voted, it is one of the faulty.
  The same rule serves a new disk in [a vacant seat that names the old one](protocol-a-quorum-of-old-disks-forks.md).
- A blank disk stores its id before it answers a founding. It used to draw another at each start, and so could look replaced without any wipe.

The specification needs no change: there a replica knows of every commit that lets it do more. The code fell short of that.

**Tests.** The scripts `repeated-founding-seats-new-disks` and `new-disk-remembers-its-seat`, and `TestARepeatedFoundingNamesTheSameDisks`. CI excuses no seed any more.

**Cost.** At most one more write of the control file before a new disk votes. A founder whose own disk is new hands over to an election. The control file has a new field, which an earlier build ignores.

**Review.** An independent review found no way to break it, and saw the last test fail without its fix.
