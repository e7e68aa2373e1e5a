# A party's tail or cut went by an outdated owner

**Status: fixed.** Found by an independent check of clients' records.

**How it showed.** After an assignment had been acknowledged, a distant or cut-off follower gave the new owner a tail and a cut without the account. It gave the former owner the account's whole past.

**Cause.** A page is filtered by the serving replica's owners. A page of a tail, and a later page of a cut, made no linearizable read, because neither history nor a cut changes. A party's view of them does.

**Fix.** Every page of the log or of a cut that a party asks for begins with a linearizable read.

**Tests.** `TestAReplicaWithoutAQuorumGivesAPartyNoPage` in `internal/front/api`.

**Cost.** One round to a quorum for each of a party's pages. Other readers pay nothing.
