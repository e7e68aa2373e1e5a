# After one flipped bit in the id index's memory, a look-up called a committed transfer absent, for good and with no alert

**Status: partly fixed.**

**How it showed.** One bit was flipped in a memtable's key, or in a Bloom filter. After a checkpoint and two rounds of the scrubber, a look-up still said that a committed transfer did not exist.
The memtable's error was written to a file under a valid checksum, and outlasted a restart.

**The cause.** Nothing checked the index's memory. A look-up changes no state, so no comparison with a peer could differ. The simulator has no fault in the index's memory.

**The fix** makes the index fail safe, since it may always name too many candidates (`internal/storage/idindex/failsafe.go`). A periodic check would have left a window of up to a day.

- Each word of a filter, and each slot of a memtable, has a parity bit that every search checks. A bad word rules nothing out.
- A memtable's key still matches an id from which it differs in one bit.
- A flush or a compaction sums its entries at both ends, and a compaction hashes the pages that it holds. A run that fails is discarded before it gets its name, and is built again.
- The first such event is logged and counted as a repair, which raises `LedgerlogDiskCorruption`.

**The tests** are in `failsafe_test.go`. They flip every bit of a filter, a shared filter and a memtable in turn.

**The cost.** No memory. By calculation a filter passes about 3% more absent ids, and so all seven together about a quarter more. On a busy machine, by the median of five runs,
`BenchmarkFindAndAdd` went from 220 to 232 ns for a random id and from 163 to 180 ns for a time-ordered one. `BenchmarkAddSegment` went from 61 to 72 ns.
The files have a new format, which [another fix](storage-install-keeps-wrong-index.md) needs too.

**A run's description.** An independent check then showed that one flipped bit in a run's span, sizes or timeline still hid payments, and that a bit of the hash's seed hid all of them.
Each run now has a check word for those fields. A search verifies the words of all runs, since a wrong description can make it pass over the right run. A run that fails is dropped, and is made again from the segments.
That adds about 6 µs to each search of a batch, if there are 1,000 runs. The seed has [three copies, which vote](protocol-flipped-bit-gives-wrong-receipt.md#a-wrong-computation-in-the-id-index).
`TestNoFlippedBitInTheDescriptionOfARunHidesAnID` and `TestARunWithAFlippedDescriptionIsIndexedAgain` fail without these checks.

**What remains.** Two flipped bits in one word escape its parity. Some small structures still have no check: each filter's size and multiplier, a memtable's first position and timeline, the summaries of the lists of runs,
and a search's or a write's buffer for the microseconds in which it is in use. Those are kilobytes beside gigabytes. A compaction that ends between a flip and the next search can also pass a wrong description on to its output.
One flipped bit there hides payments from that replica's look-ups. `TestNoFlippedBitInTheShapeOfAFilterHidesAnID` shows it for a filter, and is expected to fail.
A retry that the replica misses gets no second receipt, because no peer confirms that execution. The [other page](protocol-flipped-bit-gives-wrong-receipt.md#what-remains) has one exception.
