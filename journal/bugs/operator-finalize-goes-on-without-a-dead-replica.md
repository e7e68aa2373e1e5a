# `upgrade finalize` goes ahead although a replica died a moment earlier

**Status: open.**

**How it showed.** An independent check of upgrades stopped a follower, and at once finalised without `--allow-absent`. The command printed "replica 4 does not answer" and then "Done." That replica could no longer roll back. No write was lost.

**Cause.** `checkUpgrade` in `internal/vsr` accepts any answer within the last election timeout. The command knows of the silence, but uses it only to choose the version.

**Fix to try.** Require from every replica an acknowledgement that is newer than the request.

**Test.** `TestFinalizeIsRefusedJustAfterAReplicaHasDied`, in `internal/testing/sim`, is marked as expected to fail.

**Cost.** None yet.
