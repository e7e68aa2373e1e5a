# A cold start stalled if a quorum of the disks were more than eight eras behind

**Status: fixed.**

**How it showed.** One member stays away through more than eight cold starts. Then the power fails, that member returns, and two others are put back from images of the same [era](../eras.md) as its disk, which is not the log's first.
Only two disks have forgotten, and the other two hold every write. Yet no primary served, and status said that the replicas hold two branches of the log. No write was lost. No release had the bug.

A single disk that was as far behind, and that retention had passed, [set its data aside](storage-returning-replica-keeps-nothing-aside.md) for no reason.
That stopped a replica in 264 of 493 simulations that had about 35 cold starts each, with wipes and old images within the fault budget. The usual seeds have too few cold starts to show either.

**The cause.** A replica remembered where only eight eras began. So the three could not tell the two from [a rival branch](storage-lost-branch-outranks-a-resume-by-a-slow-clock.md), and copied nothing from them.

**The fix** keeps the start of every era, in `internal/consensus/vsr/oldereras_v4.go`. The older ones follow the control file's blocks, with a checksum each. A poll says which era its sender has reached, and how many starts it knows.
The answer adds the start that left that era, and the earlier ones if the sender lacks any. So the list outlives wipes. A comparison of retained records would not do, since retention may have passed them.

With the fix, no replica stopped in over 700 such simulations, of which 297 also had corrupt, unreadable and full disks. In the 120 that were examined, some voter's list was whole before every power cut.
One run failed later, with no gap in any list: a primary that lost 30% of its frames, on a network that lost 10%, kept its office, and a write failed 5.14 s after that began. That is [another bug](stall-lost-answers-depose-no-primary.md), and has nothing to do with eras.

If every later disk does lack a start, the stall remains, since a guess could lose writes. That takes disks from an earlier build, or damage to all of them. Status and `resume` now say that the replica
cannot tell, and advise nothing that could lose writes. [The runbook](../../docs/runbooks.md#a-replica-has-set-its-data-aside) says how to decide.

**The tests** are `TestAColdStartEndsAlthoughAQuorumHasMissedManyResumes`, `TestAReplicaThatHasMissedManyResumesReturnsAfterRetentionHasPassedIt`, `TestAQuorumOutlastsARivalThatHasHadManyResumes`,
`TestStatusClaimsNoForkIfTheStartsOfOlderErasAreMissing` and those in `internal/storage/wal/eras_v4_test.go`. The tests of the precautions for a missing start now cut the older starts off their disks.

**The cost.** From the ninth era on, the control file grows by 4 KB for every 128 eras, and each new era costs one more sync. The list ends at 8,192 eras. Once the log has had an era, a poll has about ten more bytes.
Earlier builds ignore all of that, so no cluster version is needed.

**Review.** [An independent review](../checks/review-of-the-last-fixes.md) found that power cuts, rot, full disks and a rollback leave the hard state intact. It found three more costs:

- The list is rewritten in place, so a power cut during that write [can lose starts](storage-torn-write-loses-starts-of-eras.md) that were already stored. They must then come from a peer.
- A replica mended a damaged list without a log line, and `ledgerlog verify` did not report the damage. Both are fixed.
- A replica that lacks starts, as after a rebuild, compared each start in a peer's list with every other, on its loop. Four peers' reports held it up for 18 ms at 100 eras, 0.7 s at 1,000, and 45 s at the limit.
  That is fixed, at no cost: a comparison is now one pass over two sorted lists. `TestTheLongestListsOfErasDoNotHoldUpARebuiltReplica` failed before, and `TestListsOfErasCompareAsTheirStartsDoOneByOne` shows that no verdict has changed.
  An independent review found no difference either, in a million random pairs of lists.
