# After one flipped bit in the id index's memory, a look-up called a committed transfer absent, for good and with no alert

**Status: fixed.**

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

## The small structures

The first fix left out the fields that say where to look: each run's span, sizes and timeline, each filter's shape, each memtable's first position, and the list of covered positions.
They are kilobytes beside gigabytes, but one flipped bit there hid payments too, and a compaction could make the loss permanent.

**The fix** gives each of them a check word (`checkword.go`). A search verifies the descriptions that it uses, and the nearest one that each binary search skips.

| What fails its check | What happens |
|---|---|
| A filter | It rules nothing out. |
| A run | It is dropped, with its file, and with the output of any compaction that has read it. Its positions are indexed again from the segments. |
| A memtable | It covers no position, and is discarded. Its positions are indexed again. |
| The covered positions | They are computed again from the runs. |
| A compaction's cursor, or the run that is being written | The output is discarded, and built again. |

**The tests** are `TestNoFlippedBitInTheDescriptionOfARunHidesAnID`, `TestARunWithAFlippedDescriptionIsIndexedAgain`, `TestNoFlippedBitInTheShapeOfAFilterHidesAnID`, and those in `checkword_test.go`. They flip bits of each field before a search, a compaction or a truncation.

**The cost.** No format changes. On a busy machine, by the median of three runs, `BenchmarkFindAndAdd` went from 235 to 252 ns for a random id and from 186 to 211 ns for a time-ordered one,
though the ranges overlap. `BenchmarkAddSegment` did not change. With 225 runs, a search for one id went from 0.5 to 0.8 µs, for 32 ids from 6 to 9 µs, and for 256 from 42 to 47 µs.
A flipped bit in a run's description costs as much as the loss of that file: the replica executes nothing until it has read those segments again.

**What the checks cannot see** is two flipped bits in one word, or an error in the working memory of one search, one step of a write or one load of a filter, in the moment for which that is in use.
Such an error is the same as [a wrong computation](protocol-flipped-bit-gives-wrong-receipt.md#a-wrong-computation-in-the-id-index), whose page also has the seed of the hash.
A retry that the replica misses gets no second receipt, because no peer confirms that execution. The [other page](protocol-flipped-bit-gives-wrong-receipt.md#a-renewed-horizon) has one exception, before cluster version 5.

**Review.** An independent review found that a compaction checked its inputs only after its output had a durable name. A crash before the output's deletion then made the flip permanent,
because the output replaced the sound files of its inputs. The check now comes before the rename (`verifyInputs`), at the cost of one read lock for each run that is written.
`TestACompactionOfAFlippedRunDoesNotOutliveACrash` fails without that.
