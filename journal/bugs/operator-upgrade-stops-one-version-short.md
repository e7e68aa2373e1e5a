# The runbook leaves a cluster from the first release at version 2, and `finalize` says "Done"

**Status: fixed.**

**How it showed.** An independent check upgraded real processes from bb8dd17, as the runbook said. The cluster ended at version 2 of 3, and so without version 3's checks. Only a line of `status` said so.

**Cause.** `upgrade finalize` raises the version by one, and the runbook was written when there was only one step to take.

**Fix.** The command says when a later version remains, and the runbook says to repeat it. The steps stay separate, because each rules out other builds.

**Test.** `TestFinalizeSaysWhetherAVersionRemains`. [The outside checker](../../blackbox/README.md) now upgrades from a real earlier build.

**Cost.** None.
