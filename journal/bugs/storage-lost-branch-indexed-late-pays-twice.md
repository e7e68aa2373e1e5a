# A replica that executed some positions while it indexed a lost branch's segment at those positions paid a retry twice

**Status: fixed.**

**How it showed.** It was found by reading, after [the fix](storage-sound-replicas-set-their-data-aside.md) that makes a copy skip the segments which differ from the replica's own.
It needs a cold start that has [already lost acknowledged writes](../../docs/guarantees.md#a-cold-start-without-every-machine), and a replica that copies a checkpoint from a donor
with those writes while it follows the cluster's log. In a test of one state machine, a retry was then paid again. It has not been shown in a cluster, whose other replicas would compute another state hash.

**The cause.** `copiedGaps` in `internal/storage/joined_gaps.go` compares a segment with the replica's history before the segment is read. Execution retires any run that covers the positions it takes,
but this run is added only once it has been written. If execution passes the whole segment in between, neither check applies, and the lost branch's ids replace the replica's own.

**The fix.** The copy tells the index how far it has compared the two histories. The index discards the finished run if `Add` has taken any later position of it. That check
is made under the lock that puts the run into use. A check from the start of the scan would have been too late, since the comparison comes first, and the published history lags `Add`.

**The test** is `TestNoIDOfACopiedBranchHidesWhatWasExecutedDuringItsIndexing` in `internal/execution/statemachine`.

**The cost** is one atomic store for each batch of ids. A segment whose run is discarded was indexed in vain.
