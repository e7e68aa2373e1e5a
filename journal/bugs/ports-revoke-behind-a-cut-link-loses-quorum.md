# A voter that the quorum needed was revoked, because the replica that was asked could not hear that voter

**Status: fixed.**

**How it showed.** Two of five replicas were down, and the link between replicas 1 and 2 was cut. Replica 1 was asked to revoke replica 2, and did. No write committed after that, and nobody could unrevoke.

**Cause.** The replica that was asked checked for a quorum only if it heard the named replica as a voter.

**Fix.** [The primary decides](ports-revoke-two-in-a-row-loses-quorum.md), for every member that the change names, by the answers that it gets itself.

**Test.** `TestThePrimaryRefusesToRevokeAVoterThatItNeeds` in `internal/replica`.

**Cost.** None beyond that of the other fix.
