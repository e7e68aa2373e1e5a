# `verify` failed on a sound directory if its replica was killed between the two copies of its hard state

**Status: fixed.**

**How it showed.** An independent check of the promises found it, on real processes: once in a random power cut, and then in 4 of 4 kills that were aimed between the two writes.
`verify` reported "1 of the two copies of the hard state are intact", and exited with 1. That breaks [D2](../checks/list-of-promises.md). The replica restarted well, and nothing was lost.

**Cause.** Each version of the control file is written to two blocks, one after the other. `verify` took any single copy for damage. Our tests ran `verify` only after kills at random moments, which rarely fall between two writes.

**Fix.** If the three other blocks are intact, and hold older versions, `verify` prints a note and passes. A corrupt or erased copy is still a problem.

**Test.** `TestVerifyPassesAReplicaThatWasKilledBetweenTheCopiesOfItsHardState` fails without the fix. The check's script now passes.

**Review.** A second check found that the first form of the fix covered only one such kill, and not two in a row. The test now has three.
A third found that `verify` still fails if each of the first three starts on an empty directory is killed at that moment. Such a directory holds nothing, so we left that.

**Cost.** A disk that silently dropped just that one write looks the same, and now passes too. The next start stores both copies again.

**A second report, which we did not change.** After a power cut had torn an unsynced write of several entries, `verify` failed with "entries of the log lie past a hole". Killing a process cannot cause that.
The same bytes result if an acknowledged entry is corrupt, and `verify` must not vouch for a directory that may have lost one. Its message names both causes.
