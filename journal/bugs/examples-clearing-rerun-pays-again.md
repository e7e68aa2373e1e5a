# The clearing example paid everything again after a crash

**Status: fixed.** Found by an independent check of the examples.

**How it showed.** A second run applied the payment `E2E-0002` again, although a comment promised otherwise.

**Cause.** Ids came from the time at which the process started. Deadlines came from the clock, and one amount from a present balance.

**Fix.** Ids come from the name of the business day. Deadlines and that amount come from earlier receipts, which a second run gets again.

**Test.** `TestADayThatRunsAgainPaysNothingTwice`.

**Cost.** A second day on the same date needs a name as its argument.
