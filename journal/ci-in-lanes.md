# CI runs in three lanes, and each mutant first meets its last killer

**Status: current.**

## The problem

At 21020fdc, `.ci/run` took 40 minutes on 32 cores, and every change waited for it. Each step waited for the one before, and most used a few cores.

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
| Credit sweep | `sim`: `credit` | A point for every two cores at once, where it was four |
| Race detector | `clocks`: `race`; `checks`: `race-core` | `replica`, `statemachine` and `storage` have no real timeouts, and are in `race-core`. |
| Race detector on the simulator | `checks`: `race-sim` | |
| Seeds 1,001 to 10,600 | `sim`: `seeds` | Seeds 1,801 to 10,600, because `coverage` runs those before |
| Mutants | `sim`: `mutants`; `clocks`: `unit-mutants` | Split by whether the simulator judges the mutant |
| The simulator's suite and 600 seeds, before the mutants | `test` and `coverage` | Each killer must also pass without its mutant. |
| `scripts/known-bugs` | `checks`: `known-bugs` | |
