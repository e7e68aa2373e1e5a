# The lab's checker forbade cuts while the log's time stood still

**Status: fixed.** Found by the promise check, in `hostile/payments` with five and with seven replicas.

**How it showed.** The replay allowed only `TOO_MANY_CUTS` for a cut that was made. In both runs the previous cut was 4 s older, but bore the same time, since all clocks had been ahead.

**Cause.** From version 6 the pause between cuts also ends by the log's age. The checker's model had not learnt that rule.

**Fix.** At version 6 the model allows such a cut if the log's time has lost half a second against the recording's clock since the previous cut. Both recordings now pass.

**Test.** `TestACutMayShareThePreviousCutsTimeOnlyIfTimeStoodStillAtVersion6`.

**Cost.** None.
