# Page faults and file deletion are kept off the commit path

**Status: partly superseded.** The collector's allowance is now [eight times](client-memory-quota.md) the memory to scan, and not
four.

Most rebuilds had one second of high latency in every site. A tracer found six causes, among them the first touch of fresh memory
during execution, and bursts of file deletion and of large writes. Each was removed or paced.

**Older words on this page,** and what they mean:

- to *cut* an entry: to propose it
- the index's *table*: its memtable

## The problem

Two of three `rebuild` runs had one second in which every site's p99 was over 50 ms, and `rebuild-20g` paused
for 330 ms. That second alone decided whether the p99 target was met. Profiles average it away.

So we built a throwaway tracer. Each replica noted, in shared memory and on one clock, when each entry was cut,
received, written, committed and executed, and every job or turn of the loop that took over a millisecond. A script
split each slow entry's time into those stages, and listed what every replica was doing meanwhile. It is not in the
repository. Figures are from single runs on a 32-core virtual machine with one disk.

## What it found

1. **Execution stopped for 135 to 179 ms, on every replica at once,** about four seconds before the rebuilder voted.
   That is when it asks for a fresh checkpoint. A checkpoint ends a segment; if one had just ended anyway, both of
   the id index's tables were waiting to be written, and the next id waited while 32 MB of new memory was touched.
   Stack dumps on separate machines showed the same, for up to 550 ms. A table that is still nearly empty now stays
   open (96bb75f). This was also the half-second stall that we had put down to TCP.
2. **For a second after that, log writes took 10 to 25 ms on all replicas.** It coincided with the deleting that
   follows a checkpoint: 39 small files at once, then segments, on five replicas together. Deleted files are now
   freed a mebibyte at a time, with a rest of twenty times whatever that took (12a777e). We did not prove this
   cause. A trial that only truncated freshly written files showed 2 ms at worst for the old step.
3. **Every segment's end was a small stall.** See [taking turns](staggered-maintenance.md).
4. **An eighth of a replica's CPU was page faults**, most of them write faults that interrupt every core. The log wrote
   its zeros from a fresh buffer each time. Such a buffer is only ever read, so the kernel maps its one page of zeros
   there, and whoever got that memory next paid for each page. One shared buffer ended that (a6e0438). With the
   change below, faults fell from 13% of the profile to 1%.
5. **The heap doubled for no gain.** Go allows as much garbage as there is live heap, but ours is a gigabyte with no
   pointers. The allowance is now four times what must be scanned, and at least 128 MiB (57791e0). With the old
   allowance, p99.9 from an entry's cut to its execution was 7.8 ms, against 6.1 to 6.4 in the runs before it.
6. **A rebuilder's first log write was the whole staged log,** and the other replicas' syncs waited 6 to 16 ms behind
   it in every run. Writes now reach the disk in pieces of 512 KiB, as reads already did.

## Wrong guesses

- We blamed the 100 ms stop on the balances that a checkpoint makes execution copy. Those pages were already in place.
  (They were not for accounts opened since the start, which was a stall of its own: 6d45afe.)
- We had suspected the collector's pauses. Collections are now three times as frequent, and the tail is shorter.
- Half a millisecond of the measured p99 was not the cluster's. The load generator's calls left 1.3 ms late at p99, because its
  pacer woke one of 32 threads for each. With six it is 0.3 to 0.5 ms (1ceac9a). Comparisons across that commit
  must use one lab for both sides.

## What is left

Most slow entries now wait for a log write that is slow on all five replicas at once, with none of them doing
anything else. That is the one disk, or its host.
