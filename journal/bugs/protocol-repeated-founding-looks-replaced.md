# After a repeated `init` and a power cut, the disks that it had seated count as replaced, and the cluster stalls

**Status: open.**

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

**What is left to try.** A disk could count once it has itself recorded that its founding committed, and `init` could wait for that. The specification
begins after the founding, and would have to include it first.

**Test.** `TestAClusterRestartsAfterARepeatedFoundingHasSeatedNewDisks` runs that seed, and is expected to fail. `.ci/run` runs it too, and excuses
only its stall. Any change to the simulated code can make the seed miss the bug, so a pass does not show that the bug is fixed.
