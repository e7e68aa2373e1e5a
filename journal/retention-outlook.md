# Memory follows the machine, and each replica forecasts whether its retention will fit

**Status: current.** Built in 077b2c6.

## The problem

`index_memory` was 1.5 GiB on any machine. An independent review showed that with random ids, a cluster at 120,000 transfers a second would fall below that rate after five hours.
Every short trial passed, all replicas would slow down together, and nothing warned of it.

## Defaults

The index may take half of the memory, less 512 MiB. "The memory" is the least of the machine's and of every control group above the process. That gives the old default on 4 GiB, and nearly the
16 GiB that 2 TB needs on the 32 GiB that we advise. The lab and `ledgerlog dev` run several replicas on one machine, and so set the size.

## Options for the warning

- **Alert on the measured reads for each id,** at 0.1, as the review proposed. That is about an hour ahead of the failure, and a well-sized index at 2 TB is above it.
- **Extrapolate a trend,** as the forecast for disks does. But the reads are flat until memory is full, and a trend does not know that retention will stop the growth.
- **Compute the final size.** Retention and the pace of writes give the size at which history stops growing. The index's own model gives the reads at that size. We chose this.

The pace comes from the ages in the list of segments. So it needs no samples, covers a whole day, and is known as soon as a process starts.

## Limits

The forecast is as good as `idindex.PredictReads`. That model counts an id as cheap if it is ordered by time, which is wrong for ids that are sent hours after they were made. The threshold of half a read for each id comes from
our test disk at 120,000 transfers a second. It is too strict for a quiet cluster, and too lax for a volume with few operations a second.
