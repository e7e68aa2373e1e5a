# The test of the smallest settings failed now and then, because it ran a hundred replicas in one process

**Status: fixed.**

**How it showed.** Once, under the race detector on a busy machine, the case of `TestAClusterWorksWithTheSmallestAcceptedSettings` with the shortest election timeout founded no cluster in two minutes.

**Cause.** The test ran a cluster of three for each core, all in one process. The log showed 7,000 goroutines, hundreds of them waiting for the shared garbage collector, and event loops that stood still for seconds.
No election can end in that state. The test took as long at 5bd3f7e1, so no later fix had made it heavier.

**Fix.** At most four clusters run at once. Each case keeps its settings, its steps and its time limit.

**Test.** That test itself. Under the race detector it now uses half of the processor time. The failure was not reproduced.

**Cost.** None.
