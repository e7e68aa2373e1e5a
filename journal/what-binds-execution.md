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

## The lane keeps its thread

The lane took 1.55 times as long in a cluster as in the harness, for both loads. Go resumes a goroutine on any thread, so each job began with cold caches.
In the harness, moving to another core before every 1,500 operations cost transfers 12% and the mix 7%.
Now a lane that is busy over half of the time runs on one locked thread. A lighter load does not, since waking a locked thread takes a second hand-off.

These are five replicas on 32 AMD cores, in memory and unchecked, at fixed rates. One profile-guided build had a switch, and the runs alternated. Holds were resolved after 6 s.
Each figure is the median replica's time on the lane in a profile of 10 s, in ns an operation. The host took 1 to 4% of the cores.

| | Any thread | One thread |
|---|---|---|
| 2 million transfers a second | 394, 385 | 349, 346 |
| 642,000 operations of the mix | 1,291, 1,274 | 1,171, 1,219 |

The first run with any thread was disturbed, and carried only 1.58 million. Ten processors in place of six gained nothing that single runs could show: 2.22 million against 2.30.

## Readers that waited for the lane

A trace of the mix near its peak showed the threads that serve clients blocked on execution's lock: for 16% of the time in look-ups, and 7% in requests with resolves. The lane in turn waited for them 200 times a second.

- Once history had expired and a hold was open, every look-up read the open holds. It now does so only if an id's record may have expired. A look-up that finds a kept receipt then searches twice.
- A request took the lock if the filters passed the ending's key of any of its resolves. It now first reads the table of holds without a lock. That answer is only a hint, as the whole pre-check is.

We made no trace afterwards, so the gain of these two is not measured.

## The profile-guided build

[An earlier trial](lists-yield-to-execution.md) saw its gain in benchmarks, but not in a cluster. In one pair of searches for the peak, a follower took 1,871 ns a transfer without it and 1,708 with it.
It compiles every package a second time, which takes 90 core-seconds, so most tests build without it. `scripts/profile-build` makes the profile.

## Checked runs

These ran five replicas on 18 Intel cores, in memory, with all the changes above. Both were short, and retained 4 GB, so no history expired.

| | At the peak | Writes | Promises |
|---|---|---|---|
| `capacity`, for 9 s | 2.56 million a second | 25.6 million | kept |
| `capacity-payments`, for 15 s, with resolves after 5 s | 842,000 | 13.0 million | kept |

An earlier run of `capacity-payments`, before the last three changes, had the scenario's own retention and resolves, and carried 678,000 a second. **It failed its check for want of a witness:** position 26 million of 44 expired before the log's reader had seen it.
So outcomes were replayed only that far. No other rule was broken, over 30 million writes.

## The worse runs

We have no alternating searches for the peak against 862f73da. These shortened searches ran on the AMD machine at 44bee41a, before the locked thread and the changes to readers. Each is one run.

| | Thousands a second, and the share of the cores that the host took |
|---|---|
| `capacity` | 614 (48%), 1,992 (1.4%); with the profile 2,304 (1.1%) and 2,222 (0.3%) |
| `capacity-payments` | 559 (5.7%), 453 (16%); with the profile 535 (0.3%); with a thread locked during each job 657 (3.1%) |

So that commit was no faster than 02cad75c. In the runs of 559 and 535 the search overshot, and then backed off for 20 s. We did not find why the queue lasted so long. The readers' waits above may be the cause.
`BenchmarkMix` on that machine took 872 and 933 ns at 02cad75c, and 864 and 913 at 44bee41a, which also had parties and adjustments.

## What binds now

**The serial lane, for both loads.** By the table above it can carry 2.9 million transfers a second on the AMD machine, or 840,000 operations of the mix. The search for the peak finds about a seventh less than a ceiling.
For transfers the machine is next: it was 75% busy at 2 million, and its 32 cores are probably 16 with two threads each.

The roofline is the harness's figure, with warm caches, no retries and no other core reading: 180 ns for a transfer and 690 for the mix, on the Intel machine. No part of that is over a fifth.
Three times 862f73da's rate of the mix would need under 900 ns on the AMD machine, which is what `BenchmarkMix` takes there with most cores idle. So that needs a second core on the lane.
The hash tree, the standings' hashes and the log of changes could follow on another core. They are about a sixth of the lane, and we did not try that.

## What else takes the cores

Percent of all five replicas' processor time at the peak of `capacity`, at 02cad75c on 18 cores. A follower took 1,520 ns for each transfer, and the generator 1,370.

| The serial lane | Index files | Clients' requests | The loop | Searches for ids | Thinning | Peers' frames | Segments | Readers of the log | Checkpoints | Parsing | The collector | The log |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 18 | 13 | 12 | 10 | 7 | 7 | 6 | 6 | 3 | 3 | 2 | 2 | 2 |
