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

**It came back,** as seed 1898 at d0dc29c1, with eight rows to a part. The primary's disk wrote 512 KiB/s, and it refused writes as late. It stayed, because the sound replicas were
80 to 99% busy themselves, and the guarantee needs execution that is three times as fast.

- *Wrong guess: thinning.* Of that phase's 2,401 flush steps, 2,064 wrote parts of checkpoints. Thinning runs on another lane.
  But it adds to the load. Of 360 runs with such plans forced (4, 8 or 16 rows, 150 accounts, then a mildly slow primary), 58 missed the bound with no faster flushes at version 5, and 38 at version 4.
- *The first fix did not suffice even for four rows.* With it, 7 of 90 such runs failed, four of them with four rows.
- *Second fix, which replaces the first.* The check measures the guarantee's premise. It always begins with the plan's own speeds. If the bound is missed, the plan has tiny parts and the slowest flushes,
  and every sound replica's execution was busy for over a third of the time, then all jobs get the fastest planned speed, and the same is demanded again, once. Any other miss is a violation, as before.
- *What failed.* Giving only flushes the second slowest speed left 14 of the 360 failing, because the load goes on opening accounts.
- *Tests.* `TestTheCheckOfProgressSuppliesAMarginOnlyWhereThereIsNone`, and seed 1898 at d0dc29c1, which reaches the second round and passes.

**What remains.** Two of the 360 forced runs still fail. In one, a sound replica was catching up, and so was only 31% busy. In the other, a sound primary still refused writes in the second round, with two slow followers
about 300 entries behind. Neither was traced further. About one seed in a hundred draws such a plan, and few of those meet such a primary.
