# Two alerts took the word of the most hopeful replica

**Status: fixed.**

**How it showed.** It was found by reading the rules.

**Cause.** `LedgerlogNoSpareReplica` and `LedgerlogStandbyNotReady` fired only if every ready replica agreed. But a follower may still hear a replica that the primary has lost.

**Fix.** Both fire on the word of any ready replica.

**Test.** The case "one replica is more hopeful than another", in `deploy/alerts_test.yml`.

**Cost.** A ready replica that has lost several links can raise an alert although the cluster has a spare.
