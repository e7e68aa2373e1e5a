# The promise check caught one of its planted faults only by luck

**Status: fixed.**

**How it showed.** [The whole promise check](../checks/whole-promise-check.md) missed `planted/read-before-execution`, which earlier checks had caught. The same case then missed it in 4 of 15 runs.

**Cause.** The case was too short. The planted bug answers a read before the replica has executed the entries that the read must reflect. A replica is rarely that far behind, except for a moment after a pause.
The case had two pauses and about 2,000 reads. The runs that caught the bug saw only 1 to 12 stale reads.

**Fix.** The case has 20 pauses, and four times the rate of calls. The planted bug, the seed and the checker are the same.

**Test.** `scripts/promise-check --only planted/read-before`. The new case caught the bug in 8 of 8 runs. The seven whose stale reads were counted had 18 to 90. With ten pauses it caught the bug in 11 of 11 runs, but once by only five reads.
Without the planted bug, both versions passed. All these runs shared a busy machine. The case still depends on timing, so a miss is unlikely, but not impossible.

**Cost.** The case takes 40 s, and took 6.
