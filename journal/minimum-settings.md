# Settings have minimums, and a test runs a cluster at each of them

**Status: current.**

Landed in b78cf46.

An independent review set `flight = 1`. The file was accepted, and `init` never finished: a newcomer gets a quarter of the
flight, which was zero bytes. Our tests missed it because the simulator draws its settings from lists that we wrote.

The new test finds every numeric key by reflection, searches for the smallest value that a replica accepts, and runs three real
replicas with it: it founds the cluster, writes, wipes a replica, and writes again. It does that for each key alone, and
for all together. Before the change, `flight`, `election` and `stall` failed it, and so did all together.

The division now leaves at least one byte, but that alone would not do: a replica gets its seat only when it is within
one flight of the commit point, which under load it would never be. So the configuration has minimums. `window`, `heartbeat`,
`vacate`, `ceiling` and the sizes of segments and checkpoints passed the test at their smallest values, but only because its load
is light. Their minimums come from reasoning, and not from a measured failure. `heartbeat` may be at most half of `election`.
`chunk_size` must be whole disk blocks, because otherwise a repair goes through the page cache, which must read a bad
sector in order to overwrite part of it.

`ledgerlog set` has its own checks, and this test does not cover them.
