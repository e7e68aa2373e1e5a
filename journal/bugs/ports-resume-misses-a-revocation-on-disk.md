# A replica that cannot execute its log checks `resume` against an old list of revocations

**Status: fixed.**

**How it showed.** It was found by reading [the fix for revoked admins](ports-revoked-admin-stalls-rebuild.md). In a test, a replica commits a revocation, and restarts on a full disk with no primary.
The list by which it would judge an order to resume is then empty. So a revoked admin could order a cold start without some machines, which can lose writes.
The window is short, since a change of settings begins a checkpoint: with a power cut two seconds later, the replica knew the revocation.
The test stops at that list, and sends no order. By reading, corrupt data that blocks execution has the same effect.

**The cause.** `LoggedRevocations` in `internal/replica/revocations.go` combined the executed settings with the entries in memory. After a restart, committed entries are only on the disk.
It waited for a replay that is running, but not for a replay that cannot go on, since a repair may need the primary that `resume` would bring.

**The fix.** The replica reads the changes of settings from its log on the disk, without executing them (`internal/replica/lookahead.go`), and answers "not ready" until it has. The command asks again by itself.
One job reads at a time, and each entry is read once, so a revoked caller cannot keep the disk busy. The state machine's own rule says what each entry does to the settings.
That mended a second fault: a replica that had not executed its founding entry took every later change for one that has no effect.

**The test** is `TestAReplicaThatCannotExecuteOverlooksNoRevocationOnItsDisk` in `internal/replica`. It also checks that a sound admin gets an answer.

**The cost.** On such a replica, `resume` waits while the log since the last checkpoint is read. If an entry there has become unreadable since the replica started, it may be a revocation,
so `resume` is refused until that replica is started again, which finds the damage.

**Review.** An independent review found that the list outlived a rollback, so settings that were corrupt in memory could go on refusing a sound admin, or admitting a revoked one.
A rollback now drops it: see `TestARollbackForgetsTheRevocationsThatWereLookedUpBeforeIt`. A replica that [has discarded its state](known-full-replica-never-votes-again.md) has no list, and answers
"not ready" until it has a checkpoint. The command then goes to the next replica. Within the fault budget, a discarded log is never the best one.
