# The runbook for reading set-aside data failed, if a replica's name had ever been revoked

**Status: fixed.**

**Found by** an independent check of the operator's tools.

**How it showed.** The runbook says to salvage a copy into a cluster with its own certificates. `init` then timed out, and said to start a replica that was running.

**Cause.** [As for a restore](archive-restore-with-new-certificates-cannot-be-founded.md), the new certificates lacked their tokens.

**Fix.** The plan of a salvage lists the tokens, and the runbook has the step.

**Test.** The script `salvage-archive` founds a salvaged log with a new authority.

**Cost.** The runbook has one more step for each revoked name.

**The first reproduction** makes its certificates without the token, and so still fails at `init`, as it must. With the step that the plan now prints, it founds the cluster. The steps of e27a0155 cannot safely be made to work, for the same reason as in a restore. Nor can a salvage know that its result is only a copy to read.
