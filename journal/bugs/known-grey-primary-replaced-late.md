# At twelve points of the grey sweep, writes still fail 5.5 to 9 s after a primary's link has degraded, and six of those points passed when the sweep was last recorded

**Status: open.**

**How it showed.** At twelve of the 900 points of `-grey-sweep`, writes still fail 5.5 to 9 s after the fault began. The promise is 5 s.

**Cause.** With a long election timeout, a resigned primary's old `Prepare` messages keep restarting the followers' timers, or its `Resign` is lost.
On a link that only just carries the load, the queue shows late.

**Fix.** None has been tried yet. Ignore, as a sign of life, a `Prepare` that has queued for longer than an election timeout.

**Test.** `TestAGreyPrimaryIsReplacedInTimeAtTheSweepsEdges` in the simulator, which is expected to fail: `scripts/known-bugs -v
known-grey-primary-replaced-late`.
