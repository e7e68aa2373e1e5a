# The promise check is a program in the repository, and its cases are data

**Status: partly superseded.** The black box that this page describes was [merged into the outside checker](one-outside-checker.md).

**Older words on this page,** and what they mean:

- a *gate*: a shared Bloom filter
- *rot*: corruption

## The problem

Five independent checks of the promises were made: the [first](checks/first-promise-check.md), [second](checks/second-promise-check.md),
[third](checks/third-promise-check.md), [fourth](checks/fourth-promise-check.md) and [last](checks/fifth-promise-check.md). From the second on, each wrote
new scenarios and a second checker, and left them out of the repository. So each check began by rebuilding the one before,
some schedules could only be repeated "as nearly as their times are known", and the one failure that was left open had no test.
Nobody could repeat the check after a change, because it took a person many hours.

## The decision

[`scripts/promise-check`](../docs/testing.md#the-promise-check) (00afbee) reads a list of promises and a list of cases, runs every case as a process
of its own, and adds their reports up into one table.

- **A row is a promise, not a scenario.** Both checkers already count what each of their rules covered, so `promises.toml` only has to say
  which rules test which promise. A rule that it does not list counts under the lab's own label, so a new rule is never dropped.
- **Only a conclusive run is a pass.** A run that crashes, hangs or leaves an incomplete record makes its rows inconclusive. There is no retry.
- **An open failure stays red.** The 12 s failure came in one run of four. If a lucky run turned its row green, the table would hide it.
- **The second checker is a black box.** A lint rule keeps it from importing anything under `internal/`. It judges the duplicate window by the
  clients' clock alone. Its Porcupine histories are accounts that take twelve deposits each. No earlier check had a history small enough for Porcupine.
- **Planted faults are cases too,** so every check shows again that it can fail.

We considered Go tests behind a build tag. `go test` schedules by a count of tests, but these runs need from 1 to 32 cores each, and it reports by test and not by promise.
We also considered making the black box a second kind of load in the lab. It would then have had partitions and power cuts, but it would have shared the lab's
record of the faults, on which P3 and P4 are judged.

## What was restored

`scenarios/promises/` has the schedules that the five pages describe. Where a page gives no times, we chose them, and the file says where it comes from.
Six scenarios in `hostile/` now count by `replicas` and `minority`. With five replicas they do what they did before.

These were not restored, and still rest on `go test` or on nothing:

- lost, repeated and reordered packets, which need separate machines;
- rot in bookmarks as they are written, index files shuffled or put back, and the demand that a run saves gates;
- squatters on `max_connections`, revoked replicas, and changes of retention under the black box's load.

## What the first runs showed

All of these ran two or three at a time, on 32 cores with a load average of 30 to 160 from other work. They say little about timing.
Neither the whole of `--quick` nor the full check had been run when this was written. [A later page](checks/review-of-the-safety-fixes.md#the-promise-check) has the first runs of `--quick`.

**The open failure did not come back in its own schedule.** In one run, the gap after the power cut was 1.0 s. The machine was too busy to fill the links as the
separate machines had. So `slow-pair-then-failure` makes the same fault certain, with links so thin that any machine fills them, and a pair that gets a
quarter of the quorum's pace. **Writes stopped for 85 s,** until the run gave up. Both cases are marked open. While the second one fails, it leaves no final logs,
and so makes the other rows of the full table inconclusive in one run.

**The lab's checker reported a lost write that was not one.** In that run an id conflict named a position that no reader had reached, and no final log was read.
The checker now calls that an incomplete record. The run fails either way.

**A restarted replica took 50 and 60 s to vote,** in `rot-in-the-dark` with three replicas, while the other two kept up. It passed. It was not traced.
The likely cause is that segments under 1 MiB, which that scenario uses, are searched one read at a time, and the disk was busy.
[A later entry](no-walks-over-all-segments.md#the-slow-restart) tests that guess.

**Planted faults.**

| Fault | Checker | Rows that turned red |
|---|---|---|
| Every disk goes back to an old image | lab | P1, and six more |
| `log-is-not-synced` | lab | P1, P2, P2-reads |
| `bookmark-forgets-ids` | lab | once, and six more |
| `clients-horizon-is-ignored` | lab | late-copy alone |
| `read-before-execution` | black box | P2-reads and P2-linear alone |
| `restart-keeps-its-seat` | black box | P3 alone |
| `checkpoint-forgets-the-account-limit` | black box | limit, P1, P2, P2-reads |
| `no-roll-call` | black box | P5, P5-rebuild |
| `blank-replica-votes` | both | **Not P3.** The black box missed it. In the lab's `amnesia` it broke only P5. |
| `recovering-replica-acks` | black box | **None.** |

We had expected the last two to break P3, and they are not among the cases. The simulator catches both. They probably need an order of messages
that kills and pauses seldom produce. So the check on real processes does not replace the simulator.
