# Under overload, five replicas on one machine commit less than 80% of their capacity

**Status: open.** Found by [the release's measurements](../figures-of-the-release.md#overload-got-worse). [The pauses are fixed.](stall-overload-pauses-for-thinning.md)

**How it shows.** These are single, unchecked runs of `overload` on 32 cores, with a million accounts and 14 s at three times the capacity. The host was busy in most, and busiest in the run that is marked.

| Million commits a second, and their share of that run's capacity | 21020fdc | Before that fix | After it |
|---|---|---|---|
| 200 MB retained | 0.89, 73%; 0.94, 75% | 0.41, 38% | 0.76, 71% |
| Nothing expires | 0.91, 74% | | 0.87, 76% |
| 200 MB retained, with files in memory | 0.88, 67% | | 0.60, 59% (busiest) |

Three more runs had all but one part of that fix. They reached 65%, 51% with only UUIDv7 ids, and 54% with ten million accounts. Beside them, e27a0155 reached 66%, 47% and 73%.

With the whole fix, the scenario's own ten million accounts and 20 s of overload, three runs committed 0.58, 0.59 and 0.53 million a second, or 56%, 69% and 51%. In turn with them, e27a0155 committed 0.55, 0.60 and 0.55 million, or 64%, 67% and 60%.
**So at that size the fix gains no goodput.**

**Causes.** Counters in each replica showed two.

- **The machine is full.** In the last column, execution never waited for a thinning, and was busy for over 90% of the time. It ran more slowly than in the climb, presumably because the generator's calls and the index's compactions shared its cores.
  Capacity is also the best three seconds of the climb, and not a sustained rate. 21020fdc falls short in the same way. Only separate machines can show whether the promise holds without those effects.
- **The disk is full.** In the three other runs, the log's writes and the thinning's reads at times saturated the one disk, and execution waited for either. With a backlog of expired history, a checkpoint demands two bytes of thinning for each byte of log, even under overload.

**What was tried.** Besides the fix of the pauses, these ways to demand less of a thinning were built, and judged by the unit tests of thinning alone.

| Change | The marked test | The other tests |
|---|---|---|
| One byte of thinning for each byte of log, and not two | Still 18,202 records | Pass |
| That, and next to no allowance for the log's age | Still 18,202 | Two fail |
| A thinning may write half as many receipts | Passes | `TestAThinningNeedsNoMoreRoomThanACheckpointInterval` fails |
| A thinning may read a quarter as much | Passes | The same test fails |

So in that test the demand is set by the size of one thinning (`MaxReceiptBytes`), all of which is due at the next checkpoint. The ratio does not bind there.
Neither smaller size was kept. Half of 18,202 records is less than the 10,000 that were written meanwhile, so under a lasting load the backlog would grow until the disks were full.
A fix needs a size that keeps level with the log and grows when the log is slow, in a new cluster version. It would leave the first cause: with nothing expiring, goodput is still only 74 to 76%.

**Since then,** with a cheaper generator and a faster executor, [two runs kept 90 and 91%](../overload-on-full-links-and-in-batches.md).

**Test.** `TestAFastLogNeedNotWaitForABacklogOfThinning` counts the second cause: 10,000 transfers wait for the thinning of 18,202 records. It is marked as expected to fail.

**Cost.** None, since nothing has changed.
