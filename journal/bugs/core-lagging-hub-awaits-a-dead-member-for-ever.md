# A cold start over a broken link did not end if the only well-connected replica missed a dead member's vacancy

**Status: fixed.** An independent check of cold starts found it.

**How it showed.** The sites are a (replicas 0 and 1), b (2 and 3) and c (4). Replicas 1 and 4 stopped and lost their seats, and then the power failed. Replica 1 stayed dead, replica 3 returned blank, and the link between a and b was down.
Three disks had history, and replica 4 reached every running replica. Yet no write committed until the link returned, and status had replica 4 waiting for replica 1. Nothing was lost.

**Cause.** Replicas 0 and 2 hold the best log, but their links cannot carry a roll call. Replica 4 could call once it had copied that log. But `considerRollCall`, in `internal/consensus/vsr/rollcall.go`, copies a better log only after
a poll that is complete by the replica's own roster, and replica 4's roster still lists replica 1. No peer tells replica 4 to catch up, because only a replica that reaches a quorum does so.

**Fix.** A replica that lacks commits no longer lets its own rosters decide whether to fetch them. After ten election timeouts without a primary, it pulls the best log's commits,
if a quorum of that log's members answer from that branch with history, and no answerer has a primary (`catchUpUnasked`). The specification already lets a replica copy committed entries at any time.

The first idea was to have the best log's holder tell lagging replicas to catch up. But the holder's own poll need not be complete, since a relay makes only one hop.
The same cause had a second form: by the stale roster, a member that has since been rebuilt runs on a replaced disk.

**Test.** `TestAColdStartEndsThroughALaggingReplicaThatMissedAVacancy` and `TestAColdStartEndsThroughALaggingReplicaThatMissedARebuild`, in the simulator.

**Cost.** Such a cold start takes four seconds longer than one over sound links. Cluster version 4, which has no relays either, keeps the old rule.
