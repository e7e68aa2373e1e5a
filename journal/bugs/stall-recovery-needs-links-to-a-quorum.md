# A restarted replica did not regain its vote while the link between the two large sites was down

**Status: fixed.** It was left over from [an earlier fix](protocol-one-faulty-primary-stalls-for-ever.md).

**How it showed.** Two sites of two members could not reach each other, and the member at the third site was primary. A member that restarted stayed without a vote until the link returned, although it reached the primary.

**Cause.** A recovering replica needs reports from a quorum of other voters, and reached only two. Polls were relayed only by peers that had no primary.

**Fix.** Once a non-voter's polls have found no quorum for an election timeout, they also go through the peers that have a primary (`internal/replica/relay.go`). The nonce shows that a report is fresh, whatever its route.
The specification does not say how a message travels, so it needs no change.

**Test.** `TestAReplicaRegainsItsVoteWhileTwoSitesAreCutFromEachOther`, after a restart and after a wipe.

**Cost.** Such a replica's polls load its peers' links until it votes.
