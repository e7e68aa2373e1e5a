# One voter whose election had failed kept a restarted replica from beginning its recovery

**Status: fixed.**

**How it showed.** A voter stood for election, its requests were lost, and its link to the primary stayed down. A replica that restarted then copied nothing until that voter's seat was vacated.

**Cause.** `advanceRecovery` took the highest view that any voter reported, and waited for that view's primary, which did not exist.

**Fix.** The view is taken from a primary, and a voter in a later view counts as silent. That is the same as losing its report, which the specification allows. If the later view was won,
the remaining voters are no quorum.

**Test.** The script `failed-candidate`.

**Cost.** None.
