# A load that started slowly placed only overdue holds

**Status: fixed.** Found by a run of the tests on a starved machine. The bug was in the generator of load, which `ledgerlog bench` uses too.

**How it showed.** `TestPaymentsPassAndEachPlantedViolationIsFound` found none of its planted faults in holds.

**Cause.** The deadlines of holds counted from before the load's clients had connected. If connecting took longer than a hold lasts, every hold was declined, and there was nothing to plant a fault in.
A pause of 2 s at that point gives the same failure on an idle machine.

**Fix.** The deadlines count from the instant at which the load begins.

**Test.** `TestHoldsAreNotOverdueBecauseTheLoadStartedSlowly`.

**Cost.** None.
