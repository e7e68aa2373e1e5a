# A restore past a lost snapshot dropped a revocation that the bucket still had

**Status: fixed.**

**Found by** an independent check of the operator's tools.

**How it showed.** After `restore --snapshot`, a revoked key paid, although an intact object in `access/` had its revocation.

**Cause.** That object counted as superseded by the snapshot, even if the snapshot was lost.

**Fix.** Only an intact snapshot supersedes it.

**Test.** `TestARestorePastALostSnapshotKeepsItsRevocations`, in `internal/replica/archiver`.

**Cost.** None.
