# Status counts a spare that is too slow, if a traffic shaper lets bursts through

**Status: open.**

**How it showed.** In [the work on spares](../spares-need-evidence.md), shapers with bursts of 128 KiB or more were never found. Status says that two more replicas may fail, and two failures then stop writes for 5 s or more. `--safe-to-stop` uses the same count.

**Cause.** Status judges a link by short samples, which fit in the shaper's burst. An idle cluster likewise has no evidence of how fast a follower executes.

**Fix.** None is known. Emptying the shaper's bucket to measure its rate [was tried](known-status-overstates-spares-on-thin-links.md#the-limit), and made failovers slower.

**Test.** `TestStatusCountsNoSpareBehindAShaperWithALargeBurst`, in `internal/testing/sim`, is marked as expected to fail.

**Cost.** None yet.
