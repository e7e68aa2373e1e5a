# `archive prune` as root locked the replicas out of a shared directory

**Status: fixed.**

**Found by** an independent check of the operator's tools.

**How it showed.** After such a pruning, reads of pruned history got `NOT_READY`, and a repair could not finish.

**Cause.** The pruning created `gaps/` as root, with mode 0700.

**Fix.** The command refuses to run as root in another user's archive, and names that user.

**Test.** `TestRootMayNotWriteToAnotherUsersDirectory`, in `internal/archive/bucket`.

**Cost.** None.
