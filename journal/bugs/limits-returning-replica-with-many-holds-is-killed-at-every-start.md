# A returning replica held two states in memory, and was killed at every start

**Status: fixed.**

**Found by** an independent check of the limits.

**How it showed.** With 20 million open holds and the 5,632 MiB that the manual gave, a replica that had been away loaded its old checkpoint, copied a new one, and was killed while it loaded that. Each start began from the old one again.

**Cause.** The new state was loaded during the copy and in `Machine.Install`, while the machine still had the old one.

**Fix.** A machine holds one state at a time. If it has a checkpoint of its own, it commits the copied one, switches to that without accounts, and then loads them, as a rollback does. A blank replica still loads while it copies.

**Test.** `TestAnInstallLoadsNoAccountsBesideTheOldOnes` in `internal/execution/statemachine`. In the check's script the replica now votes, and no replica takes over 4,179 MiB.

**Cost.** A returning replica that copies a checkpoint loads it after the copy and not during it, so it votes later by the time that a restart takes to load. A part that is corrupt by then is repaired after the switch.
