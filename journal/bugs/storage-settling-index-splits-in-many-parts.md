# A rebuild waited while its id index split a backlog in many small parts

**Status: fixed.**

**Found by** the simulator: payment seed 1000000233 at d7f5dae4. The rule is older.

**How it showed.** A returning replica had copied everything, and still had no vote ten seconds later. Its index of 1,500 ids had grown from 100 runs to 424.

**Cause.** A split takes the fewest runs that are large enough, and makes a run in each of 32 partitions. That suits an index that serves. With little memory and a backlog, it made a dozen splits in a row, which the install awaited.

**Fix.** While the index settles, a split takes as many runs as the existing cap allows, which is a third of the retained positions.

**Test.** `TestASettlingIndexSplitsItsBacklogInFewParts` in `internal/storage/idindex`, where a partition had 30 runs. With the fix alone, that seed's replica votes after 5.4 s.

**Cost.** Such a split needs more spare disk at once, within the cap and the free space. It was not measured at full size.
