# The simulator required progress of a quorum whose disks could not carry the load

**Status: fixed.**

**How it showed.** Seed 9134 failed "a sound quorum carries the load within 5 s". Its grey primary had been replaced after 2.7 s, but the new primary went on refusing writes as overload.

**Cause.** The check's premise was wrong. The seed's plan has four rows to a part of a checkpoint, a checkpoint for each kilobyte of log, and the slowest flush jobs, which take about 5 ms for each part.
The check's load opens an account with every write. At 250 accounts, every replica needed about 400 ms for a checkpoint, and one was due about every 200 ms. So execution waited for the disk everywhere, and it was right to refuse writes.
With those settings, six seconds of that load beforehand and no fault at all, the check failed in 7 of 12 runs, and in 9 of 12 at b56642f2, before the changes that were first suspected.

**Fix.** In plans with those parts and that interval, once 250 accounts are open, the check gives flushes the second slowest of the planned speeds, as it already does for the lanes that copy. Its limit, its load and the seeds are as before, and every other run is exactly as it was.

**Test.** Seed 9134, which is among those that CI runs.

**Cost.** None to the system. The check no longer runs with the slowest flushes in those plans from 250 accounts on. That is a little early: with no fault, queues hide the overload until about 350.

**An independent check** found that the test was wrong, and narrowed its replacement.

- *The premise holds, but only as the accounts grow.* Seed 9134 was run up to this phase, with 137 accounts, and then with no fault. In 5 of 5 runs, writes began to fail after 3.8 to 4.8 s, and never again went 0.8 s without a failure, up to the end at 8 s. With the faster flushes none failed.
  The check allows 5 s and then asks for 2 s without a failure, so it needs disks that last for 7 s. With no fault it passes (6 of 6 runs), but only because it then ends after 2 s.
- *It is no regression.* On a new cluster with that plan and no fault, writes began to fail after 6.9 to 7.8 s of this load, and after 5.1 to 7.3 s at 5bd3f7e1 (four runs each).
- *The first replacement was looser than it had to be.* It applied from the start of the phase, in 42 plans of seeds 1001 to 10600. Nine of them reach the phase, and eight had passed with their slow flushes. With the condition on accounts, 41 of the 42 have the same digest as under the old check. Only seed 9134 differs, and it passes.
- *It still catches a primary that stays.* Seed 9134 fails if a primary does not hand over for slow execution. The mutant `grey-primary-stays` is still caught, by scripts that the change does not touch.

**Review.** [A further review](../checks/review-of-the-last-fixes.md#a-last-review) ran 495 such plans. The condition touched four, and three of those, all outside CI's seeds, had passed without it.

**What remains.** Other plans could outgrow their disks in the same way, given enough accounts. None of CI's 9,600 does.
