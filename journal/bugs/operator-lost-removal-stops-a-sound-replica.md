# A removal that a cold start has lost stops a sound replica that has no primary, and tells the operator to erase it

**Status: open.**

**How it shows.** It remains from [the fix that lets a removed replica exit](operator-removed-replica-never-exits.md). It needs a cold start that has
[lost committed entries](../../docs/guarantees.md#a-cold-start-without-every-machine), among them a removal, and a replica that returns with that removal.
If the member that it names has no primary just then, as after a power cut, the member exits with status 4. Its disk is unchanged, but the message says to erase it.

**The cause.** One peer's evidence is enough, and the evidence does not say which branch of the log it is from.

**Why it is not fixed.** To require a quorum of peers would close it, but a removed replica that reaches fewer would then never exit. Evidence that names its era would do better, and has not been tried.

**The test,** expected to fail, is `TestARemovalOnALostBranchStopsNoReplicaThatAwaitsAPrimary` in `internal/replica`. It injects the evidence.

**Until then,** keep the lost branch's machines down until the others serve. Erase a replica only if `ledgerlog status` no longer lists it.
