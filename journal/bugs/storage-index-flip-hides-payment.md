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

**What remains.** Two flipped bits in one word escape its parity. The index's small structures have no check: each run's span, sizes and timeline,
and a search's or a write's buffer for the microseconds in which it is in use. Those are kilobytes beside gigabytes.
But one flipped bit there hides payments from that replica's look-ups. `TestNoFlippedBitInTheDescriptionOfARunHidesAnID` shows it for a timeline and a size,
and is expected to fail. No fix has been tried: each search would have to verify a check word for every run that it passes over. A retry that the replica misses gets no second receipt, because no peer confirms that execution.
The seed of the hash, and wrong computations, are [on another page](protocol-flipped-bit-gives-wrong-receipt.md#a-wrong-computation-in-the-id-index).
