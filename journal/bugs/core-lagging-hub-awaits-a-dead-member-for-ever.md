# A cold start over a broken link does not end if the only well-connected replica missed a dead member's vacancy

**Status: open.** An independent check of cold starts found it.

**How it showed.** The sites are a (replicas 0 and 1), b (2 and 3) and c (4). Replicas 1 and 4 stopped and lost their seats, and then the power failed. Replica 1 stayed dead, replica 3 returned blank, and the link between a and b was down.
Three disks had history, and replica 4 reached every running replica. Yet no write committed until the link returned, and status had replica 4 waiting for replica 1. Nothing was lost.

**Cause.** Replicas 0 and 2 hold the best log, but their links cannot carry a roll call. Replica 4 could call once it had copied that log. But `considerRollCall`, in `internal/vsr/rollcall.go`, copies a better log only after
a poll that is complete by the replica's own roster, and replica 4's roster still lists replica 1. No peer tells replica 4 to catch up, because only a replica that reaches a quorum does so.

**Fix to try.** Let the holder of the best log tell lagging replicas to catch up, even if its own links cannot carry a call. The vacancy is committed, so replica 4 would learn of it. No fix has been attempted.

**Test.** `TestAColdStartEndsThroughALaggingReplicaThatMissedAVacancy`, in the simulator, is marked as expected to fail. `TestAColdStartEndsThroughALaggingReplicaThatSawAVacancy` leaves out the trigger, and passes.

**Cost.** None yet.
