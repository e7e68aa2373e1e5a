# After a power cut, a replaced machine that boots first stalls the cluster

**Status: open.** An independent check of the core found it. No write is lost, and no fix has been tried.

**How it shows.** A replica is moved by `member set`, rebuilt and seated. The power fails, and the old machine boots 8 s before the new one. No write is taken for the 90 s of the check, and neither process exits.

**Cause, from reading the code.** Peers that cannot reach the logged address fall back on their cluster files, and stay with the old machine. The roll call rightly distrusts its disk. `ErrMoved` is raised only when a primary is asked for a seat, and there is no primary.

**What might fix it.** Exit with `ErrMoved` also when a roll call shows the disk to be replaced. Or dial the logged address again when the peer at the fallback has a replaced disk.

**Test.** `TestAReplacedMachineThatBootsFirstDoesNotBlockAColdStart` is expected to fail. It models whom the peers dial, so a fix in the dialling needs a change to that model.

**Cost.** An operator must stop the old machine, and writes then resume in about 2 s. There is no stall if the peers' cluster files have the new address.
