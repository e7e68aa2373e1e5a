# A restarted replica obeyed an admin certificate that had been revoked while it was down

**Status: fixed.**

**How it showed.** The holder of a revoked key kept asking a replica to rebuild at one byte a second. The replica obeyed in the moment after it started, and so never learned of the revocation, and never voted again.

**Cause.** `SetRebuildMaxRate` does not pass through the log. It was refused only on a blank disk, and an old disk has an old list. The test of that guard used only a blank disk.

**Fix.** The replica takes the order only if it knows that its list is current: it is fit to serve, or a peer that is fit to serve has just reported the same list in a beacon.
The caller is then checked against that list, because its request may have arrived before the list did. Trusting the list of a checkpoint that is being copied would not do, since the revocation may be newer than the checkpoint.
The rate must also be at least 64 KiB a second, as in the configuration.

`Resume` also bypasses the log, and is needed only when no peer serves. It is carried out by the replica with the best log, so the caller is checked against the newest list in that log, committed or not.

**Tests.** `TestAReplicaWithAnOldListTakesNoOrders` in `internal/server`, and `TestAReplicaThatIsNotServingTrustsItsListOnlyWhileAServingPeerHasTheSame` in `internal/replica`.
`TestOrdersThatBypassTheLogAreCheckedAgainstTheRevocations` in `internal/front/api` covers both orders.

**Cost.** The command is refused while the cluster has no primary. A replica that is being rebuilt refuses it if the list has changed since its checkpoint. Its donors still take the limit.

A limit that was set before the key was revoked is [lifted by the revocation](ports-revoked-admins-limit-stays.md).

**Review.** An independent review found that [a sound admin could no longer lift a limit](ports-limit-on-rebuilds-cannot-be-lifted.md).
It also found that `Resume` took a slow replay of the log for a stalled one, and so checked the caller before it had read a revocation that was only on the disk.
`Resume` is now refused for as long as a replay is running: see `TestASlowReplayHasNoLoggedRevocationsYet` in `internal/replica`.
If execution cannot go on at all, the replica [reads the revocations from its disk](ports-resume-misses-a-revocation-on-disk.md).
