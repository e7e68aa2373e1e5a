# A returning replica held two states in memory, and was killed at every start

**Status: fixed.**

**Found by** an independent check of the limits.

**How it showed.** With 20 million open holds and the 5,632 MiB that the manual gave, a replica that had been away loaded its old checkpoint, copied a new one, and was killed while it loaded that. Each start began from the old one again.

**Cause.** The new state was loaded during the copy and in `Machine.Install`, while the machine still had the old one.

**Fix.** A machine holds one state at a time. If it has a checkpoint of its own, it commits the copied one, switches to that without accounts, and then loads them, as a rollback does. A blank replica still loads while it copies.

**Test.** `TestAnInstallLoadsNoAccountsBesideTheOldOnes` in `internal/execution/statemachine`. In the check's script the replica now votes, and no replica takes over 4,179 MiB.

**Cost.** A returning replica that copies a checkpoint loads it after the copy and not during it, so it votes later by the time that a restart takes to load. A part that is corrupt by then is repaired after the switch.

**The manual's table, at the default maxima.** One run had three replicas, 100 million accounts, 10 million holds, 512 MiB of `index_memory`, and 50,000 transfers a second.
The table gave 12,043 MiB. Under a limit of 12,288, the first cut killed two replicas: the table lacked a cut's working memory, which took them from 10,240 to 12,670 MiB.
With that row it gives 14,430. A second run limited one replica to 14,848, and took it through two cuts, a return and a rebuild. No replica had over 12,779 MiB, and no write failed.
Two cuts that are pending at once were not tried.
