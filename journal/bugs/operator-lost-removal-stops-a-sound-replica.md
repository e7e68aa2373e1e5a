# A removal that a cold start had lost stopped a sound replica that had no primary, and told the operator to erase it

**Status: fixed.**

**How it showed.** It remained from [the fix that lets a removed replica exit](operator-removed-replica-never-exits.md). It needed a cold start that has
[lost committed entries](../../docs/guarantees.md#a-cold-start-without-every-machine), among them a removal, and a replica that returns with that removal.
If the member that it named had no primary just then, as after a power cut, the member exited with status 4. Its disk was unchanged, but the message said to erase it.

**The cause.** One peer's evidence was enough, and the evidence did not say which branch of the log it was from.

**The fix.** The evidence now says whether the peer votes and has a working primary that does not contradict it. One such peer is enough. Otherwise it takes a quorum of the members.
Evidence that names its era would have rested on the clocks. And the message now says to keep the directory until `ledgerlog status` shows a primary and no longer lists the replica.

**The tests** are `TestARemovalOnALostBranchStopsNoReplicaThatAwaitsAPrimary` in `internal/replica`, and `TestAReplicaExitsOnlyOnEvidenceOfItsOwnRemoval` in `internal/consensus/vsr`.

**The cost.** A removed replica that reaches fewer than a quorum of its members exits only once one of them is serving. The reason for refusing a hello gains a suffix, which an earlier build only logs.
