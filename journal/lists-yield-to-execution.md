# Posting lists wait while execution has a backlog

**Status: current.**

## The problem

At 88c03a82, `capacity` was about a tenth below that of 21020fdc, and p99 during the rebuild in `floor` had risen by 2 ms. We suspected the [posting lists](posting-lists.md) of both.
In a profile of three replicas on two cores, making lists took 1.54 s and execution took 1.35 s. Each range has since been decoded twice, as a check of memory, so lists now cost more.

## The options

Each row adds one change to the row above. The rows ran in turn, three times, on 32 virtual cores. The climbs began at 1.1 million a second, and were not checked. The host became quieter from round to round.

| | Million transfers a second | Gain in each round | Execution, ns a transfer |
|---|---|---|---|
| Before | 1.13, 1.19, 1.25 | | 875, 829, 792 |
| **No new list while a second job of execution is queued** (1b51d440) | 1.17, 1.24, 1.35 | 3%, 4%, 8% | 871, 798, 773 |
| A profile-guided build | 1.22, 1.29, 1.30 | 4%, 4%, −4% | 821, 776, 774 |
| [The second pipeline](pipelined-execution.md#a-second-attempt-across-whole-groups), with [jobs of 2 MiB](pipelined-execution-larger-jobs.patch) | 1.25, 1.36, 1.46 | 3%, 5%, 12% | 800, 737, 686 |

Each gain is smaller than the range of its baseline, so only the pairs support it. In single runs, no lists at all gave 1.09 against 1.06, and twelve processors instead of six gave no gain that we could see.

**We kept only the first change.** It moves work, and saves none. After about a minute of saturation a replica has 64 million records without a list, and then it refuses statements until it has caught up.
It also changes 8 of the simulator's first 200 runs, all of which pass. We had expected none to change.

**The profile-guided build** gained 10% in execution and 21% in prefetching, in one pair of runs of `BenchmarkApply`. In a cluster the gain is within the noise.
And more inlining may let the compiler merge the computations that we do twice as a check of memory, while no test of those checks would run such a build.
There is no patch, since no code changes. To try it, run the lab with `--profile steady`, and merge the results with `go tool pprof -proto *-cpu.pprof > cmd/ledgerlog/default.pgo`.

**The pipeline** now executed 69 to 83% of the entries. An entry has about 2,700 transfers at the peak, so a job of 512 KiB had only three, and the pipeline had needed six.
Yet three stages side by side took nearly as long as one goroutine. We did not find why. The machine is almost full at the peak, so an extra thread may only slow the others.
In the climb's last step, which offered 1.9 million a second, it committed 0.83 to 0.98 million, against 1.03 and 1.05 without it. That is too little, for concurrency in the code that must never pay twice.

## What binds `capacity`

The goroutine that executes is busy for 97 to 99% of the time. It waits for prefetching and for readers for about 1% of that. These are processor-seconds of all five replicas in 10 s of one climb, on a busy host.

| | 21020fdc, at about 1.1 million a second | 88c03a82, at about 1.05 million |
|---|---|---|
| All | 135 | 147 |
| Execution | 40.2 | 39.1: deciding 17.0, decoding and deduplication 10.7, recording 7.0 |
| System calls | 15.0 | 19.7 |
| Serving clients | 10.6 | 14.0 |
| Prefetching | 11.1 | 9.2 |
| The id index's compaction | 9.2 | 8.7 |
| Posting lists of level 0 | none | 6.2 |

Some rows overlap. Within execution the profile is flat: in `BenchmarkApply` the prefetch instructions take 11%, and no other function takes over 6%.
At 2.8 µs a transfer in each replica, the aim of 3.4 million would need 48 cores, without the generator. So no faster executor alone can meet it on one machine.

## What binds `floor`

In the steady phase, the replicas' profiles had 105 processor-seconds. System calls took 33, the loop's turns 24, serving clients 18, Go's scheduler 8, and execution 6. These overlap too. [The trace](where-a-commits-time-goes.md) still holds: latency goes to wake-ups and messages.

## Wrong guesses

- **"The lists raised the rebuild's p99."** With no lists, on a quiet host, it was 13.0 ms in the primary's site, as it had been with them. In three runs, 6, 10 and 9 of the twelve worst fifths of a second came from the one checkpoint on, in the last third of the rebuild.
  That checkpoint verifies the accounts and begins a thinning, which 21020fdc did not have. The wiped replica replays the log at about the same time. We did not separate these. [Later runs](figures-of-the-release.md#second-series-bf46cfb3), with lists that decode twice, gave 15 to 19 ms, so lists may matter now.
- **"The checkpoint causes the gap of 20 to 26 ms."** In those runs the longest gap in the steady phase or the rebuild was 7 ms. One run had a gap of 36 ms outside both phases, perhaps when the primary moved to its best site at the start. But one later run had 23 ms in the rebuild, and 21020fdc had 20 ms outside it.
- **"Loading accounts on fourteen cores disturbs the other replicas."** With four, and a profile-guided build, p99 was 12.4 ms in one run, which is no clear change.
