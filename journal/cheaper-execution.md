# Execution overlaps its cache misses with its work, and still binds the cluster's capacity

**Status: current.** Version 7 has [an executor that does less](version-7-executes-plans.md), which keeps the prefetching.

## The problem

`capacity` was about 1.26 million transfers a second, and the aim is 3.4 million. **The aim is missed.** With data in memory, these changes and others of the same days gained 16%.
On disk, capacity is still about 3% below that of 21020fdc.

## What binds it

Temporary timers measured how much of the time each lane of one replica was busy, at the top of the climb. The machine had 32 virtual cores and ran nothing else, but its host was busy. No run was checked.

| | Capacity, million a second | Executing | Prefetching | The log | The loop | Machine idle |
|---|---|---|---|---|---|---|
| Before 6303d684, in memory | 1.16, 1.12, 1.24 | | | | | 12 to 24% |
| After, in memory | 1.28, 1.34, 1.37 | **99%** | 30 to 45% | 4 to 10% | 24 to 46% | 20 to 23% |
| After, on disk | 1.24, 1.25, 1.29 | **92 to 99%** | 34 to 54% | 30 to 74% | 23 to 44% | 20 to 26% |

In another three pairs on disk, 21020fdc reached 1.28, 1.31 and 1.32, and this code 1.27, 1.30 and 1.22. We did not find why it is lower. The busiest replica uses 3.8 cores, against 3.5.

**The goroutine that executes binds the cluster,** at about 750 ns a transfer. It waits for prefetching, for readers and for the disk for 3% of the time or less.
The same code takes 210 to 350 ns in `BenchmarkApply` on our development machine, but 530 or more on the machine above. We did not find the cause of that difference.

Two more limits are near, because five replicas and the generator share one machine.

| Resource | For each transfer | Ceiling |
|---|---|---|
| Processors | About 2.2 µs in each replica, and 5 µs in the generator, on the development machine | 2 million a second on 32 cores; 1.7 million by the idle time above |
| The one disk | 5 × 137 bytes | It wrote 850 MB/s. 3.4 million would need 2.3 GB/s. |

## The roofline of a miss

Random reads of 512 MB in huge pages, in ns for each read:

| | Alone | With eight multiplications after each |
|---|---|---|
| One after another | 200 | |
| Loads of 64 at a time, as execution did | 9.3 | 20.3 |
| The prefetch instruction, one stride of 64 ahead | 4.2 | 16.0 |
| The same, one read at a time | 4.6 | 13.0 |

A load holds up the instructions behind it, and a prefetch does not. Go has no prefetch, so package `cacheline` has a few lines of assembly.

## Each change's own gain

No change alters a stored byte, a hash or a check of memory. These are ns a transfer in `BenchmarkApply`, with time-ordered ids. All builds ran side by side, three times.

| Each row includes those above | Entries of 4,000 | Entries of 10 | Prefetching, entries of 4,000 | Processor time in a cluster, one profile |
|---|---|---|---|---|
| Before | 841, 619, 626 | 825, 772, 778 | 305, 234, 221 | 594 |
| Prefetch accounts and the memtable (6303d684) | 794, 569, 637 | 813, 733, 817 | 284, 205, 220 | |
| Code varints a word at a time (d3344afd) | 814, 550, 622 | 832, 731, 702 | 280, 200, 206 | 528 |
| Prefetch page tables, entries and slabs, and skip work that only runs need (bf19102e) | 711, 532, 569 | 779, 709, 733 | 270, 186, 203 | 454 |
| Other work, chiefly the log of changed balances | 754, 564, 577 | 787, 773, 798 | 276, 212, 197 | |
| Prefetch that log (700c2c90) | 766, 536, 550 | 883, 740, 772 | 267, 186, 198 | |

## What failed, and wrong guesses

- **[A pipeline](pipelined-execution.md#a-second-attempt-across-whole-groups)** gained a quarter or more in a benchmark, and seldom ran in a cluster.
- **Prefetching one transfer at a time** made deciding slower: 161 to 204 ns, against 149 to 165. Each call of assembly spills the registers. With no prefetch, deciding took 301 to 399.
- **PREFETCHW** for balances was within the noise.
- **Eight queued jobs, fewer readers and no yielding,** together, gave 1.14 million a second against 1.10, in one pair that offered 1.15.
- **"Execution is half idle."** Profiles gave it 55% of a core, but its lane was busy for 97% of the time. On a full machine the thread waits for a processor. Time the lane.
- **"The disk binds,"** because three builds all stopped at 850 MB/s. In memory the cluster is only 7% faster.

## Gaps under overload

We traced one gap of 2.5 s with a view change. Every process was in the kernel's direct reclaim, because the machine was out of memory. The climbs above had no gap over 43 ms, but they ended about when retention begins. Separate work found that later gaps came from every replica waiting at one checkpoint for a thinning.

## Not done

- **Bytes written.** At these rates a transfer costs 137 to 141 bytes. By arithmetic, 58 are in the log, 58 in its segment and 13 in the index. Only segments that are the log's own files could save much. The higher figures at light load were not examined.
- **Each entry still crosses a link once for each follower.** `capacity` has no links, and [the reasons against a relay](replicate-without-a-relay.md) stand.
