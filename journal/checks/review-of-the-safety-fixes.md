# What reviews and the first runs of the promise check found in the fixes for clocks, memory and disks

**Status: current.**

Between cf594d3 and a181659 we closed a lost write, and added defences against wrong clocks, corrupt memory, full disks, unreadable sectors and strangers. Each fix came with its own
tests, and all passed. This page records what independent readings and checks then found. Most of it lay where two of the fixes met.

## Bugs in the product

| Found by | What was wrong | Fixed in |
|---|---|---|
| Reading, then the simulator | History aged while execution was stalled on every replica, so a retry could pay twice. | ac547e4 |
| The same | On an idle cluster, `set retention` by age deleted history without asking for confirmation. | ac547e4 |
| The same | A read that overlapped a rollback reported an acknowledged write as absent. | 33682d5 |
| The same | A flipped bit in the schedule of checkpoints was never noticed. | 33682d5 |
| The same | A diverged replica with one peer waited for ever for a checkpoint that only it could confirm. A rollback over an unreadable log ended the process. | c434a08 |
| The promise check, `hostile/bad-memory` | A replica with a corrupt table of accounts gave a reader of the log a wrong outcome. The documents allowed that, but a reader never reads again. Readers now get only records that two replicas computed. | d97edc5 |
| Seeds 5618 and 10059 | A bookmark that was written with corrupt settings kept a replica from starting. | 7c6ba00 |
| Seed 13015 at ed55c37 | A restarted replica whose monotonic clock raced took its dead predecessor for a live process, and exited. That wait is now timed by a stopwatch that peers confirm. | 7a90883 |
| A review of a changed scenario | `hostile/full-disks` had been given larger disks after it failed. That hid a replica which could not catch up, because it kept the index of expired ids. | f19acd7, in part: it still keeps its old log |

## Tests that had become weaker

- **New faults had brought new excuses.** The oracle accepted refusals for space on unlimited disks, and a lost write while memory was corrupt. The oracle and the checker each
  waived a rule on age more widely than they needed to. 47dfe1d took those back.
- **Two mutants had begun to survive.** With three replicas, confirmed checkpoints hide `one-donor-expires-history`, so its script now also runs with five. The test for
  `idle-session-keeps-its-request` had so small a quota that its request was evicted before it was decoded.

## The promise check

`scripts/promise-check --quick` was run whole for the first time at 13674c8, on a machine that also had other work. It found the wrong record above. Its run of `hostile/strangers`
was inconclusive: the cluster was overloaded before the abuse began, and a restarted replica took 17 s to vote where the scenario allows 15.

The second run, at f19acd7 on an otherwise quiet machine, passed 25 of 26. In `wrong-clocks`, receipts were dated 11 s behind for 0.3 s after a cold start. Only three
replicas had seats, and their clocks were a day behind, right, and a day ahead. The design does not guess which of those is right, and
[the guarantees](../../docs/guarantees.md#clocks) state that exception. The scenario had depended on the other two replicas starting in time. It now seats all five first. A second person found that this alone would leave the
case of three untested, so the script `wrong-clock` now has it, and the oracle demands true dates again once all seats are filled.

In the third run, one scenario never started: two lab runs raced in their shared cache of preloads, which is now fixed. The fourth run, at e24e230, passed all 26 in 3.5 minutes,
with 17.6 million receipts checked. `--quick` leaves out the two cases that are known to break P5. The full check has not been run yet.

The check loads the machine far beyond its cores: the load average passed 200 on 32. So its runs are harsher than the same scenarios are alone, and their speeds mean nothing.

## What the fixes cost

We timed cf594d3 and bec53d4 alternately, three times each, for 25 s a run. Latencies are p99 in the primary's site, in milliseconds.

| | cf594d3 | bec53d4 |
|---|---|---|
| `steady` | 7.3, 7.1, 6.1 | 6.7, 6.3, 6.5 |
| `peak`, at 1,000,000 a second | 66 (on a cold machine), 15.6, 15.4 | 17.4, 18.4, 17.3 |

So `steady` is unchanged, and p99 at `peak` is about 2 ms higher. We did not trace that.
