# A replica that returned with writes which a cold start had lost discarded them, if it could not tell that they were lost

**Status: fixed.**

**How it showed.** It was found by reading, after [the fix](storage-returning-replica-never-recovers.md) that sets such data aside. It needs a cold start that has
[already lost acknowledged writes](../../docs/guarantees.md#a-cold-start-without-every-machine). The returning replica joined the cluster's log correctly, but
deleted what may have been the only copy of those writes, and nothing reported the loss.

**The cause.** A replica sets its data aside only on proof that a committed entry was replaced. In two cases there was no proof.

- **Its disk did not show that the lost entries had committed.** A commit is recorded only in a later entry, so the last acknowledged entries look uncommitted after a restart.
- **The cluster's retention had passed their positions.** The checkpoint that it copied had nothing to compare with.

Setting everything aside on suspicion would have turned the harmless twin of each case into a rebuild that needs twice the disk.

**The fix** builds on [eras](../eras.md), and is in `internal/consensus/vsr/erastarts_v4.go`.

- Before a replica drops entries from an earlier era than its own view's, or than a checkpoint's, it lists their operations in a file and logs a warning.
- Each replica stores where [each era](stall-a-quorum-that-missed-many-eras-looks-like-a-rival.md) began, and tells any replica that polls it. So the list outlives wipes. A replica that has committed beyond
  such a point, in an earlier era, copies nothing and sets its data aside.
- The list may not reach back far enough, because an earlier build or damage has erased some of it. If no peer's list shows where a replica's era ended, and a checkpoint retains none of
  its records, the replica sets its data aside too. `TestAReturningReplicaNoticesAForkAfterAnyNumberOfResumes` shows that.

**The tests** are in `internal/replica/lostwrites_test.go`, and `TestOnlyALaterEraHasTheHostKeepTheWritesThatItReplaces` in `internal/consensus/vsr`. They replace two tests that
demanded a full stop from parts that cannot tell a loss from its harmless twin.

**The cost.** The hard state grows by 192 bytes that were zero, and a report by about 30 bytes an era. Earlier builds ignore both. A replica may write the file and warn although nothing
was lost: no disk shows whether a client was answered.
A sound replica whose era no list covers, and that retention has passed, sets its data aside although nothing was lost. Its rebuild then needs room beside that data.

**Review.** An independent review made the replica's log say that writes *may* have been lost, when that is all it knows. It also dropped the precaution while a cold start has too few other disks with history, since that start
[could then never end](storage-lost-branch-outranks-a-resume-by-a-slow-clock.md). The price: a lost branch that no list covers and that retention has passed is not kept, if it returns at such a time.

The review traced two seeds in which the only peer that had answered did not remember an era. That peer had entered the era by a checkpoint, and learnt its start at its next poll. The quorum that commits an era's first entry always records the start.
