# CI runs in three lanes, and each mutant first meets its last killer

**Status: partly superseded.** [A later entry](ci-in-15-minutes.md) has the present lanes, and one build for the mutants.

## The problem

At 21020fdc, `.ci/run` took 40 minutes on 32 cores, and every change waited for it. Each step waited for the one before, and most used a few cores.

## What each change gained

Other work kept the machine's load between 25 and 170 during these measurements. So the figures are processor time where possible, and are single runs unless said otherwise.

| Change | Before | After |
|---|---|---|
| Every test of the simulator is parallel, eight at once | 782 core-seconds, with 11 of 217 tests parallel | 69 s of wall time, and 582 core-seconds with the two changes to memory below |
| Each world is freed when its test ends | 117 GiB with 24 tests at once | 28 GiB with 12 at once, and no growth over the run |
| The simulator's tests set `GOGC=400` and a memory limit | 150 seeds: 57 core-seconds | 47 core-seconds. The suite stays within 12 GiB. |
| `memfs` stores files in pages | Two tests with large files, three runs: 14.9, 16.7 and 14.0 core-seconds | 14.3, 13.8 and 16.6: **no gain that we could measure.** The digests of 200 seeds are equal. |
| The sweeps lose their caps of six and four points | The grey sweep's 41 core-minutes on six cores | 45 core-minutes, on as many cores as the lane has |
| Seeds 1,001 to 1,800 run once, and the mutants rerun no suite | 800 seeds, and the suite with 600 seeds: about 20 core-minutes, of which 13 were mostly serial | None |
| A mutant first meets its recorded killer | With no record: 173 core-minutes, of which about 50 went to three mutants that had begun to survive | 88 core-minutes for 278 mutants, after a change to the simulator had moved the seeds |
| A mutant's compiler has `GOGC=400` | 16.2 core-seconds a build | 14.3 |
| Each mutant is built in a hard-linked copy of a temporary cache | Every mutant's packages stayed in Go's build cache. | None stays, if over ten mutants run. |
| Lanes | The sum of the steps | See below. |

The steps add up to about 340 core-minutes: mutants 88, race detector 57, seeds 57, grey sweep 45, credit sweep 42, and an estimated 50 for the rest.
That is 11 minutes of 32 cores that are never idle.

**One whole run on a quiet machine of 32 cores took 16.8 minutes, at 20ba65ae,** and 435 core-minutes. In it, 37 mutants had no recorded killer that still worked.
The tests of `replica` had grown to about 90 core-minutes and 28 GB under the race detector, against 4 core-minutes without it. That factor is not explained, and is the next thing to cut.

Builds are now most of the mutants' cost, at 14 core-seconds each. Only 43 mutants need a seed, and finding them all again took 5,000 seeds.
A mutant that survives costs 50,000 seeds, or eight minutes of the whole machine. Pass `-seeds 2000` to learn of one sooner.

Two things still run twice. `go test ./...` runs seeds 1 to 150, which `coverage` needs again for their rare paths, at a cost of 47 core-seconds.
And each killer runs once without its mutant.

## What failed, and wrong guesses

- **Ending a world's coroutines does not free the world.** The first parallel run took 117 GiB. Package `testing` keeps a finished test's
  cleanup functions until the parent test ends, and the cleanup referred to the world. It now drops that reference.
- **Pages were to save 30% of the grey sweep,** which one profile had shown in regrowing files. They saved nothing visible. Writes to `memfs` are 8% of that sweep now,
  and no other part of the simulator's own code is over 10%. Allocation is 28%, spread over the whole product.
- **Storing no zeros** in `memfs`, for preallocated space and its undo records, changed neither time nor memory in three runs. It was dropped.
- **Compiling mutants without inlining** cut a build from 13 to 9 core-seconds, but made seeds 27% slower, which a stale record would pay back. Without optimisation too, builds were no faster and seeds 90% slower.
- **A memory limit of 1 GiB a world** made the collector run without a pause in the credit sweep, and take 18% of the time. It took 15% with 2 GiB, and 12% with 3, which that sweep gets.
  The live heap still reaches the limit at times, and then falls back. Probably pooled objects keep a finished world for two more collections.
- **Two searches of the seeds at a time, each to its end,** let two survivors hold up 26 other mutants. A search now queues again after each 500 seeds.
- **The race detector's step was not bound by cores,** but by a few serial tests in `statemachine`, of minutes each. The packages that have no real timeouts
  now start first, in a lane that has priority over the simulator.
- **One queue of single tests, each a process,** was not built. The steps already spread their work over the cores, so a queue of steps is enough, and it is a table in a shell script.

## Where each old step is now

| Old step | Lane and step | Difference |
|---|---|---|
| `need` gcc, promtool, curl, jq, npm, rumur | Inside each step that uses the program | |
| `go mod tidy -diff` | `checks`: `tidy` | |
| `scripts/lint` | `checks`: `lint` | |
| `go vet` in `bench/peers` and `blackbox` | `checks`: `vet-peers`, `vet-blackbox` | |
| `go test` in `blackbox` | `clocks`: `blackbox` | |
| `promtool`, three times | `checks`: `prom-config`, `prom-rules`, `prom-alerts` | |
| `examples/run` | `clocks`: `examples` | |
| `spec/suite quick` | `checks`: `spec` | A model for every four cores at once, where it was two |
| `go test ./...` | `clocks`: `test` | The simulator's tests are parallel. |
| `TestSeeds -seeds 1800` | `sim`: `coverage` | |
| Grey sweep | `sim`: `grey` | A point for each core at once, where it was six |
| Credit sweep | `sim`: `credit` | A point for every three cores at once, where it was four |
| Race detector | `clocks`: `race`; `checks`: `race-core` | `replica`, `statemachine` and `storage` have no real timeouts, and are in `race-core`. |
| Race detector on the simulator | `checks`: `race-sim` | |
| Seeds 1,001 to 10,600 | `sim`: `seeds` | Seeds 1,801 to 10,600, because `coverage` runs those before |
| Mutants | `sim`: `mutants`; `clocks`: `unit-mutants` | Split by whether the simulator judges the mutant |
| The simulator's suite and 600 seeds, before the mutants | `test` and `coverage` | Each killer must also pass without its mutant. |
| `scripts/known-bugs` | `checks`: `known-bugs` | |
