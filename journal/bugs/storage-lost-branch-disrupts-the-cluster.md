# A replica that returns from a lost branch can undo the writes since the resume, stall a cold start, or mislead a rebuild

**Status: open.**

**How it showed.** It was found by reading [the fix for returning replicas](storage-sound-replicas-set-their-data-aside.md), and then shown with five replicas in virtual time. Each case needs a cold start
that has [already lost acknowledged writes](../../docs/guarantees.md#a-cold-start-without-every-machine), and a replica that returns with those writes. The tests are in `internal/replica/fork_test.go`, and are expected to fail.

1. **A write since the resume is deleted.** The cluster acknowledges one write, loses power, and restarts together with the returning replica, whose branch has the later view and a trimmed log.
   No disk shows that the write committed, so no replica has a record to compare. All four install the lost branch's checkpoint, and nothing is set aside. After two entries of writes, case 3 happens instead.
   The test is `TestNoCheckpointOfALostBranchReplacesAWriteSinceTheResume`.
2. **All writes since the resume go out of service.** Two replicas return during a cold start, and a third has been put back to before the fork. The third copies the lost branch, which so gains a quorum.
   The two sound replicas then stop, to set their data aside. With a blank disk as the third, the cluster only stalled. The test is `TestALostBranchDoesNotDisplaceTheWritesSinceTheResume`.
3. **A cold start stalls.** The returning replica has the best log, and calls the roll. The others never acknowledge its branch. The cluster recovers once an operator stops that replica.
   The test is `TestAColdStartEndsAlthoughAReplicaReturnsFromALostBranch`.
4. **A blank replica copies the lost branch,** although there is a primary. It then sets that copy aside. By reading, that can repeat for as long as the donor keeps its data; the test shows only the first copy.
   The test is `TestABlankReplicaCopiesNoLostBranch`.
5. **The returning replica stays `recovering`,** if both branches end in the same view and its own is the longer. That lasts until the cluster's log is as long, or its view changes.
   The test is `TestAReturningReplicaNoticesAForkWithinOneView`.

**The cause.** Logs are ranked by view and length, and committed entries are taken from any peer. Both rules assume that there is one branch. A resume from old images also uses
views again, so the lost branch can rank higher. Only a replica that holds a contradicting record notices the fork. In case 5 the hash to compare is no longer in memory, and the views are equal.

**The fix.** None has been tried. Polls, inventories and checkpoints could name the latest roll call that went without some replicas, and a log that lacks that entry could be refused. That needs a new cluster version.

**Until then,** move away the data of each replica that such a cold start went without, keep that data, and start the replica empty.
