# A replica that executes some positions while it indexes a lost branch's segment at those positions pays a retry twice

**Status: open.**

**How it showed.** It was found by reading, after [the fix](storage-sound-replicas-set-their-data-aside.md) that makes a copy skip the segments which differ from the replica's own.
It needs a cold start that has [already lost acknowledged writes](../../docs/guarantees.md#a-cold-start-without-every-machine), and a replica that copies a checkpoint from a donor
with those writes while it follows the cluster's log. In a test of one state machine, a retry was then paid again. It has not been shown in a cluster, whose other replicas would compute another state hash.

**The cause.** `copiedGaps` in `internal/storage/joined_gaps.go` compares a segment with the replica's history before the segment is read. Execution retires any run that covers the positions it takes,
but this run is added only once it has been written. If execution passes the whole segment in between, neither check applies, and the lost branch's ids replace the replica's own.

**The fix.** None has been tried. The index could discard a copied run if `Add` has taken any of its positions since the scan began, as it discards a compaction whose input was retired.

**The test,** expected to fail, is `TestNoIDOfACopiedBranchHidesWhatWasExecutedDuringItsIndexing` in `internal/statemachine`.

**Until then,** move away the data of each replica that such a cold start went without, and start that replica empty.
