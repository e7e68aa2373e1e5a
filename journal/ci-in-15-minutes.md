# One build holds the mutants, and the seeds take the idle cores

**Status: current.**

## The problem

At 862f73da, `.ci/run` took 29 minutes on 32 cores. The aim is 15, which allows 480 core-minutes.
A mutant took 20 core-seconds to build and most took under one to catch. The race detector slowed clusters that run on one goroutine twelvefold.
And 38 mutants each named one lucky seed, which any change of timing gave another run.
