# A replica that cannot execute its log checks `resume` against an old list of revocations

**Status: open.**

**How it showed.** It was found by reading [the fix for revoked admins](ports-revoked-admin-stalls-rebuild.md). In a test, a replica commits a revocation, and restarts on a full disk with no primary.
The list by which it would judge an order to resume is then empty. So a revoked admin could order a cold start without some machines, which can lose writes.
The window is short, since a change of settings begins a checkpoint: with a power cut two seconds later, the replica knew the revocation.
The test stops at that list, and sends no order. By reading, corrupt data that blocks execution has the same effect.

**The cause.** `LoggedRevocations` in `internal/replica/revocations.go` combines the executed settings with the entries in memory. After a restart, committed entries are only on the disk.
It waits for a replay that is running, but not for a replay that cannot go on, since a repair may need the primary that `resume` would bring.

**The fix.** None has been tried. The replica could read the changes of settings from its log on the disk, without executing them. Refusing the order would also shut out sound admins.

**The test,** expected to fail, is `TestAReplicaThatCannotExecuteOverlooksNoRevocationOnItsDisk` in `internal/replica`.

**Until then,** while the cluster has no primary, keep the holders of revoked admin keys from the client port.
