# While the log's time stood still, a first limit on age deleted history with no confirmation

**Status: fixed.**

**How it showed.** After clocks that were ahead had been corrected, a limit of 90 minutes deleted eleven of twelve operations unasked, and a retry paid again.

**Cause.** Expiry goes by the log's age, but the check compared the oldest record's time of day with the limit.

**Fix.** The check also asks the segments' ages, by the function that expiry uses.

**Test.** `TestAFirstLimitOnAgeShortensTheWindowWhateverTheTimeOfDay` in `internal/execution/statemachine`.

**Cost.** None.
