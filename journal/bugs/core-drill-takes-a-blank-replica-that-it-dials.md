# A restore drill that dialled a blank live replica took it from the live cluster

**Status: fixed.** That holds for a replica that has its watermark. [One that has none](protocol-copy-with-real-certificates-takes-a-member.md) still believes any dialler.

**Found by** a review of [an earlier fix](operator-restore-drill-captures-a-wiped-replica.md).

**How it showed.** The drill had the real authority, and a live address in its cluster file or in a log that e27a0155 had restored. A wiped replica that had yet to find its primary answered the drill's founding,
and then exited because its peers ran "a different log". Or it took the drill's addresses from a beacon, and dialled those.

**Cause.** A blank replica believed whoever dialled it. Its watermark barred only the voters of another log, because a real restore must be founded beside the old watermarks.

**Fix.** A real restore differs in that the replica's own addresses lead to the new log. So a replica answers the call of another log than its watermark's only once that log has answered one of its own polls.
And it takes no addresses from a log or a branch that its watermark excludes.

The specification has both of the watermark's rules for other logs. They hold in `meeting-drill-2` and `meeting-drill-3`, and `meeting-g1-any-log` and `meeting-g1-any-founder` fail without them.

**Test.** `TestADrillThatDialsAWipedMemberDoesNotTakeIt` in `internal/replica`.

**Cost.** After a restore or a salvage, a blank replica may answer the founding one heartbeat later.
