# A watermark that a rollback left behind blocks a later rebuild

**Status: fixed.**

**Found by** an independent check of the operator's tools.

**How it shows.** Upgrade, roll back to e27a0155, and restore or salvage with that build. If the new build is next started on a wiped directory, it reports "two branches of the log", and stays blank until its watermark is moved.
One start of the new build on the intact directory renews the watermark.

**Cause.** e27a0155 does not know of the default watermark, so that file still names the log from before the restore.

**What was tried.** A blank replica followed another log's voters once its own polls had found that log, as it does for a founding. The test below then passed, and `TestAWipedMemberJoinsNoOtherLogThanItsWatermarks` failed: the member served a restore drill.
[Such a member confirms payments that the live log lacks](operator-restore-drill-captures-a-wiped-replica.md), which is worse than a wait.

A second attempt deleted the default watermark at each clean stop below cluster version 6, since a rollback begins with such a stop. It was run on real processes, with the other log founded by e27a0155.
The wiped replica then rejoined after a rollback. But a wiped member of a live cluster, whose addresses led to a drill, also joined the drill and confirmed a payment there. Without the change, both wait.

**Why no rule helps.** e27a0155 writes only in the data directory, and the wipe erases that. So the machine has the same files as a live member whose addresses lead to a drill, restored by the same build from the same archive, and it hears the same messages.
Ignoring the watermark until the upgrade is finalised has the same flaw, for every cluster that has yet to finalise.

**Fix.** The cause is gone. This build votes only at cluster version 6 or later, which e27a0155 cannot run, and the one release that it can be rolled back to keeps the watermark.
A machine renews a stale watermark when it votes under 862f73da, or in the founding that follows a migration, a salvage or a restore, and a cluster reaches version 6 in no other way.
A machine that sat out that whole upgrade is like any other that has missed a founding: it waits, and status gives the remedy.

**Test.** The marked test staged a founding by a build that ignores the watermark, and is deleted. `TestAWipedMemberJoinsNoOtherLogThanItsWatermarks` keeps the other side.

**Cost.** A cluster cannot go back to e27a0155.
