# A cold start waited for an operator if three of five write-ahead logs were corrupt, although the other two were whole

**Status: fixed.**

**Found by** the work on [one bad bit in the log](core-one-bad-bit-in-the-log-loses-writes-at-resume.md), as a cost of that fix.

**How it showed.** Five real processes were killed, and one bit of an old payment was flipped in three logs. The cluster did not restart. No write was lost.

**Cause.** A disk with a hole in its log counts as blank, and only a primary could repair it. Two disks with history cannot restart five members, because a write may have been on the other three alone.

**Fix.** A hole need not hide how far the log went. If the last intact entry ends a write, and nothing follows it, the replica knows its old end. Without a primary, it copies from a peer whose log is no worse,
and then has its history and its disk's id again (`internal/consensus/vsr/mending.go`). The roll call's rules are unchanged. The same cluster now serves within five seconds, also if it was killed under load.

That first fix left two waits. The old end was kept only in memory, so another restart lost it. It is now part of the hard state, in bytes that a5bef346 stores as zero, and a copy of the directory drops it.
And no peer could help if every corrupt log went beyond every whole one. A replica now copies only across its hole, and goes on with its own stranded entries, whose hashes join them to the copy.
For that it may ask a peer without history, so logs with different holes fill each other's. Such a copy never replaces an entry.

The specification allows holes on every disk at once, beside the usual faults. It holds in 34 million states (`mending-3-2`). If a log that is merely as long may do, it loses a write in 16 steps (`mending-by-index`).

**Test.** `TestAColdStartMendsCorruptLogsFromAWholeOne` and `TestAColdStartMendsNoLogFromAShorterOne` in the simulator, `TestALogWithAHoleKnowsItsEndOnlyIfThatIsIntact` and `TestAnOldImageWithAHoleIsNotMended`.
For the second fix, `TestAColdStartJoinsAWholeLogToTheEntriesPastAHole`, `TestCorruptLogsFillEachOthersHoles`, `TestMendingOutlastsRestartsAtAnyMoment`, `TestCopiesOfLogsWithHolesAreNotMended` and `TestEveryStartFindsTheEntriesPastTheLastHole`.
`TestAColdStartMendsNoLogFromAShorterOne` had the same steps as the first of these, and demanded the wait. It now damages a write of which no intact copy is left.

**Cost.** Damage that erases every trace of the last writes is not noticed on any disk. A second, visible hole used to expose such a disk by luck, and now does not. A replica reads its stranded files again if no peer's log suffices. The first version did so at every start, and counted an unreadable sector twice.

The cold start still waits if no peer's log reaches across the last hole, or if the ends of the logs are damaged or torn too. Nothing then shows that any disk holds all that was acknowledged.
