# The simulator required progress of a quorum whose disks could not carry the load

**Status: fixed.**

**How it showed.** Seed 9134 failed "a sound quorum carries the load within 5 s". Its grey primary had been replaced after 2.7 s, but the new primary went on refusing writes as overload.

**Cause.** The check's premise was wrong. The seed's plan has four rows to a part of a checkpoint, a checkpoint for each kilobyte of log, and the slowest flush jobs, which take about 5 ms for each part.
The check's load opens an account with every write. At 250 accounts, every replica needed about 400 ms for a checkpoint, and one was due about every 200 ms. So execution waited for the disk everywhere, and it was right to refuse writes.
With those settings, six seconds of that load beforehand and no fault at all, the check failed in 7 of 12 runs, and in 9 of 12 at b56642f2, before the changes that were first suspected.

**Fix.** In plans with those parts and that interval, the check gives flushes the second slowest of the planned speeds, as it already does for the lanes that copy. Its limit, its load and the seeds are as before, and every other plan runs exactly as it did.

**Test.** Seed 9134, which is among those that CI runs.

**Cost.** None to the system. The check no longer runs with the slowest flushes in those plans, even if they have few enough accounts to keep up.

**What remains.** Other plans could outgrow their disks in the same way, given enough accounts. None of CI's 9,600 does.
