# A replica that returned after a cold start had lost writes kept the id index of those writes, and paid retries twice

**Status: fixed.**

**How it showed.** A `resume` from an old image lost twenty transfers, and other transfers took their positions. Two replicas returned, copied a checkpoint
and voted. Both called the new transfers absent. They executed retries again, confirmed each other, and outvoted the sound replica.

**The cause.** An install replaced all history but kept the id index. The index knew only which positions it covered, so the copied segments were never read.
Our tests missed it because every test installed a checkpoint of the same history, and the simulator never lets a cold start lose a write.

**The fix** has two parts. The index now [follows its history](storage-install-keeps-wrong-index.md). And a checkpoint that contradicts committed history is not
installed at all: the replica [sets its data aside](storage-returning-replica-never-recovers.md), index included, and rebuilds.

**The tests** are `TestAnInstallRefusesToReplaceCommittedHistory` in `internal/execution/statemachine`, and the script `setaside.txtar`.

**The cost.** The index has a new format, so the first start after the upgrade indexes all history again, which takes an hour or more at 2 TB. The replica does not vote meanwhile.
A replica that sets its data aside needs disk space for both histories, and a whole rebuild.
