# Execution waits for address translation, and no one function

**Status: current.**

## The problem

After [plans](version-7-executes-plans.md), the serial lane took 380 ns for a transfer and 1,510 ns for an operation of `day.toml`'s mix, on 32 AMD cores.
It was 79% busy at the peak of `capacity`. We wanted to know where the other fifth went, and how much of the lane could be saved.

## Method

Separate runs on a shared machine differ by a fifth, which hides any one change. Even medians of settings that took turns in one process differed by 30%.
What worked was pairs: one process switched a setting every 3,000 operations, and we took the median ratio of neighbours. A setting against itself then gave 98 to 101%.
The harness is in [two](what-binds-execution-prefetches.patch) [patches](what-binds-execution-branches.patch), which apply to 9575a2e5 and to 6a8e2ec6. It has ten million accounts under Zipf's law, and no retries.

## What each change gains by itself

The serial lane's time with the change, in percent. On the Intel machine a transfer took 184 ns and an operation of the mix 690.

| Change | Transfers | The mix | Kept |
|---|---|---|---|
| Prefetch the room for new keys in the memtable's list | **94** | **98** | yes |
| Spread each burst of prefetches over its eight operations | 103 | 101 | |
| Bursts for 16 operations, or for 32 | 101, 101 | 100, 100 | |
| `PREFETCHT0` or `T1` in place of `PREFETCHW` | 100, 101 | 99, 101 | |
| Half the distance, or twice | 99, 99 | 99, 102 | |
| Loads in place of prefetches | 124 | 110 | |
| Prefetch free cells, receipts, or the entry a second time | 100 to 101 | 100 to 101 | |
| Reuse the memory of receipts | 99 | 100 | |
| Change standings without branches | | 101, 102 | |
| Check nets without branches | | 97, 100 | |

These remove work that is needed, and so bound what a redesign of that part could gain, or show what a prefetch is worth.

| Without | Transfers | The mix |
|---|---|---|
| The two lowest levels of the hash tree | 92 | 95 |
| The log of changed balances | 94 | 95 |
| The second computation of each slot of the index | 97 | 97 |
| Prefetches of rows, leaves, buckets and slots | 187 | 167 |
| Prefetches of the room for records and changes | 147 | 117 |

Four changes could not be switched in one process. Two builds of `BenchmarkMix` then ran at the same time, once. The last column divides by the prefetch's lane, which shows the machine's drift.

| Change | ns before, after | Relative |
|---|---|---|
| [The list of holds](holds-are-written-once.md), in runs that were minutes apart | 984, 770 | 95 |
| A hold's name in registers, and records copied from the entry | 835, 740 | 93 |
| A profile-guided build, which also sped up the prefetch by 8% and the gateway by 7% | 746, 697 | |
| Huge pages for the ends of an arena's blocks; dropped once the whole heap had them | 892, 874 | 96 |

**A store that misses is what hurts.** Stores leave the core in order, so one miss holds up all later stores, and any load that cannot be forwarded from them.
Go makes such a load whenever it copies a struct that was just put together field by field. A hold's id with its party is 18 bytes, and was copied so several times for each resolve.

**Wrong guess: "a burst of prefetches stalls because the core has only 16 buffers for misses."** Spreading them would then have hidden a fifth of the lane, and it gained nothing.
The likely cause is that a prefetch waits for its address translation, which in a virtual machine walks two page tables. We had no counters with which to confirm that.

**Wrong guess: "the mix mispredicts a dozen branches an operation."** It may, but removing those on standings gained nothing.

## Why the lane was not always busy

- **The search for the peak is a sawtooth.** It backs off by 5% a second until the queue has gone. One run's mean was 2.09 million, and its best two seconds 2.43.
- **The lane waits for a tenth of the time.** A trace of 3 s of one follower near the peak, among three replicas on 18 cores:

| It waited | Share of the time | Times a second |
|---|---|---|
| For a processor, after Go had preempted it | 3.5% | 130 |
| For a processor, after any other wait | 2.5% | 180 |
| For the garbage collector | 1.8% | 1 |
| For readers of balances | 1.4% | 140 |
| For the prefetch | 1.2% | 9 |

## What else takes the cores

Percent of all five replicas' processor time at the peak of `capacity`, at 02cad75c on 18 cores. A follower took 1,520 ns for each transfer, and the generator 1,370.

| The serial lane | Index files | Clients' requests | The loop | Searches for ids | Thinning | Peers' frames | Segments | Readers of the log | Checkpoints | Parsing | The collector | The log |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 18 | 13 | 12 | 10 | 7 | 7 | 6 | 6 | 3 | 3 | 2 | 2 | 2 |
