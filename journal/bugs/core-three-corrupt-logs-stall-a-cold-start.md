# A cold start waited for an operator if three of five write-ahead logs were corrupt, although the other two were whole

**Status: partly fixed.**

**Found by** the work on [one bad bit in the log](core-one-bad-bit-in-the-log-loses-writes-at-resume.md), as a cost of that fix.

**How it showed.** Five real processes were killed, and one bit of an old payment was flipped in three logs. The cluster did not restart. No write was lost.

**Cause.** A disk with a hole in its log counts as blank, and only a primary could repair it. Two disks with history cannot restart five members, because a write may have been on the other three alone.

**Fix.** A hole need not hide how far the log went. If the last intact entry ends a write, and nothing follows it, the replica knows its old end. Without a primary, it copies from a peer whose log is no worse,
and then has its history and its disk's id again (`internal/consensus/vsr/mending.go`). The roll call's rules are unchanged. The same cluster now serves within five seconds, also if it was killed under load.

The specification allows holes on every disk at once, beside the usual faults. It holds in 34 million states (`mending-3-2`). If a log that is merely as long may do, it loses a write in 16 steps (`mending-by-index`).

**Test.** `TestAColdStartMendsCorruptLogsFromAWholeOne` and `TestAColdStartMendsNoLogFromAShorterOne` in the simulator, `TestALogWithAHoleKnowsItsEndOnlyIfThatIsIntact` and `TestAnOldImageWithAHoleIsNotMended`.

**Cost.** Damage that erases every trace of the last writes is not noticed on any disk. A second, visible hole used to expose such a disk by luck, and now does not.

**What remains.** The cold start still waits in three cases.

- Every corrupt log goes beyond every whole one. Nothing joins a peer's entries to those past a hole. `TestAColdStartJoinsAWholeLogToTheEntriesPastAHole` is expected to fail.
- The corrupt replicas are restarted again before they have copied. The old end is kept only in memory.
- The ends of the logs are damaged or torn too. That wait is right, because nothing shows what those disks had acknowledged.
