# One build holds the mutants, and the seeds take the idle cores

**Status: current.**

## The problem

At 862f73da, `.ci/run` took 29 minutes on 32 cores. The aim is 15, which allows 480 core-minutes.
A mutant took 20 core-seconds to build and most took under one to catch. The race detector slowed clusters that run on one goroutine twelvefold.
And 38 mutants each named one lucky seed, which any change of timing gave another run.

## What each change gained

Other work kept the machine's load between 20 and 270. So the figures are processor time, and are single runs unless said otherwise.

| Change | Before | After |
|---|---|---|
| One build for the mutants that change only bodies of functions | 20 core-seconds for each of 500 builds, or about 170 core-minutes | One build for each judging package. Building and judging all the mutants takes 22 core-minutes. |
| A killer runs once without its mutant, however many mutants it catches | A run for each mutant | Not measured by itself |
| A search with chosen faults, for 13 mutants | The nine rarest were recorded at seeds 44 to 322 | One seed in 1 to 8 catches each of the twelve that we measured, over 24 seeds |
| Scripts for four mutants | `rot-is-redone` needed 413 seeds, or 370 core-seconds | Under 2 core-seconds each |
| The mutants of payments search the seeds | 150 fixed seeds without the mutant, for each | At most 12 seeds |
| The race detector runs a few tests of `replica` | About 55 core-minutes: 254 core-seconds without the detector, times 12 | 2.6 core-minutes |
| The hedging client's model asks each replica's status once in a step | The grey score took 54 core-minutes, of which 35% was that status, inside a sort's comparison | Nine hedged runs, with equal output: from 88 to 39 core-seconds. With the next two rows, the score takes 32 core-minutes. |
| Huge pages for the simulator's heap | 30 seeds on one core, twice: 30.7 and 30.6 core-seconds | 28.1 and 28.3, with equal digests |
| A broadcast frame is decoded once, and operations are keyed by a hash | Parts of the grey sweep, the credit sweep and the seeds: 17.1, 22.6 and 12.4 core-seconds | 15.8, 18.7 and 12.4, with equal output |

These changes save no processor time, but shorten the longest chains.

- **`go test ./...` has a lane of its own.** The simulator's suite is 28 of its 55 core-minutes, and no step waits for it now.
- **The seeds run under `SCHED_IDLE`, on every core.** They used to leave a quarter of the cores to the tests with real clocks, which used those cores little.
  The kernel treats a core with only such threads as idle, so a test that wakes does not wait.
- **Three packages are raced in groups of tests.** Under the detector, `statemachine`, `history` and `idindex` each took eight minutes or more in turn, and `history` was in the serial lane.

## Where the time goes now

One run at dd65523e, on 18 cores of a busy machine and with warm caches. Three steps of seeds ended early at a failure, so their row is 12,600 seeds at the 0.72 core-seconds that others took.

| Steps | Core-minutes |
|---|---|
| `coverage`, `payments` and `seeds`, estimated | 151 |
| The five steps of the race detector | 104 |
| `grey` | 66 |
| `test` | 52 |
| `score` | 32 |
| `spec` | 23 |
| The mutants | 22 |
| `credit` | 18 |
| The rest | 12 |
| Builds from an empty cache, estimated | 20 |
| All | 500 |

**That is 15.6 minutes of 32 cores that are never idle, so the aim is probably missed by about a minute.** No whole run on 32 quiet cores has been timed.
Three fifths of the time is the product's own code inside the simulator. So the next large gain must come from a cheaper idle tick, beacon or `State`.

### On 32 cores

A whole run took 1,004 s and 465 core-minutes at 02cad75c. At 29977673, with the tests of cards, parties and import, it took 469 core-minutes, and 1,250 s beside other work. These changes paid for the new tests:

| Change | Before | After |
|---|---|---|
| Simulated files store no runs of zeros, and save none for a power cut | A part of the grey sweep, twice: 37.0 and 23.1 core-seconds, of which the kernel took 22.5 and 7.8 | 16.2 and 17.2. The digests of 24 seeds are equal. |
| The models of `statemachine` and `wal` try a fifth and a third of their seeds under the race detector. The step `test` tries all. | `race-serial`: about 1,900 core-seconds | 1,600, with more tests |
| Jobs reuse their coroutines, `vsr.State` looks for forks once, and the list of a slot's disks is on the stack | 40 seeds, three times, side by side on a busy machine: 19.6, 21.5 and 19.8 core-seconds | 19.2, 20.2 and 19.1, with equal digests. The three changes were not measured apart. |
| Five packages that start no goroutine are not raced: the three of `consensus`, `flow` and `rate`. The step `race-sim` still races their code. | About 190 s of their test binaries, several of which use many cores | None |

## How a mutant is switched

The technique is known as mutant schemata. The tool applies a mutant's patches, parses both texts, and copies each function whose body differs to the end of its file.
The original then begins with a call of that copy, if an environment variable names the mutant. All of this is in an overlay, so the product has no trace of it.

- **Why a copy, and not a branch around the mutated body?** In a nested block, `x, err :=` would declare a new `err`, and no longer assign the named result.
- **A mutant is built alone** if it changes a declaration, if a count of allocations judges it, or if a script of a command does.
- **`go test` type-checks every mutant in two seconds,** against the compiler's export data, so a broken mutant shows before it lands.

A killer is no longer a seed. A search begins at seed 1 every time, so no record goes stale. That costs about 4 core-minutes for the 20 mutants that ordinary seeds still catch.
The script for `rot-is-redone` depends on which bits flip, so it flips 40. It caught the mutant from each of eight different starts.

## What failed, and wrong guesses

- **Profile-guided optimisation gained nothing.** 40 seeds took 35.3 and 36.6 core-seconds with it, and 35.4 twice without. Its build took 3 core-minutes.
- **Nor did these.** `GOAMD64=v3` with `GOEXPERIMENT=sizespecializedmalloc`: 21.9 and 22.2 core-seconds, against 21.8 and 21.9. A process for each core in place of one with many threads: 93 against 90.
  More memory for the grey sweep: 58.1 both ways. Compiling the specification with `-O1` saved 0.6 s of a run's 3.2, and slowed its search as much.
  Leaving the command line's parser out of the race detector did not shorten a command's start, which is 0.2 core-seconds there.
- **The collector's pace does not matter** from `GOGC=300` to 4,000: 35.7 and 35.3 core-seconds. At 100 the seeds took 39.9.
- **The rig is not the bottleneck of a seed.** About four fifths of the time is in the product, where no function has 3%. The largest parts are ticks and beacons, the codec,
  and `State` in `vsr` and `statemachine`. The oracle's decoding and its look at the state take 10%, and both are checks.
- **Most of the slow raced tests do start goroutines.** We expected the model tests of `statemachine`, `history` and `idindex` to run on one, as `replica`'s clusters do.
  The runtime counted 40 to 6,000 goroutines in each, so they all stay under the detector.
- **The switch did not reach the processes that testscript starts,** since it cleans their environment. One mutant survived for that reason, and such mutants are now built alone.
- **Three mutants had lost their killers to other changes,** and only a whole run showed it. `go test` proves that a mutant compiles, and not that a test catches it.
- **Taking a core for each process made the tool look hung.** Each mutant's run without the mutant queued behind the first runs of all the others, so nothing was reported for six minutes.
- **Choosing the obvious fault did not help five mutants.** Corrupt sectors alone caught neither `rot-is-served` nor `rot-is-redone` in 24 seeds, because other checks or the scrubber come first.
  `write-in-doubt-is-refused` and the two mutants of drafts still need 10 to 120 ordinary seeds.
