# A replica that returns with writes which a cold start has lost never rejoins unaided

**Status: open.** A review of the tests found that the outside checker's `lost-branch` had come to demand the wait, where it used to demand the return.

**How it showed.** A `resume` goes on without two replicas, and loses writes that only they hold. When they return, they have no vote until an operator runs `ledgerlog set-aside`.
The cluster serves meanwhile, but cannot survive another failure. A wiped replica whose watermark names a lost commit waits too.

**Cause.** The replica cannot tell this cluster from a running copy. When it gave way by itself, a copy took two real members, and acknowledged writes were lost.

**What was tried.** The model [refutes three rules for giving way](../no-replica-changes-branch.md#the-options), and the replica has the same disk and messages in both histories.
So an unaided return needs evidence from outside the cluster. Until there is some, `lost-branch` demands the wait, which is the safe side.

**Test.** `TestReplicasOfALostBranchReturnUnaided` has the earlier demand, and is expected to fail.

**Cost.** None, since nothing has changed.
