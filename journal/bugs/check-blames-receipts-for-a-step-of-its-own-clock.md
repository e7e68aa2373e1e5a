# The lab's checker called every receipt misdated, after its own machine's clock had been stepped

**Status: fixed.**

**How it showed.** A virtual machine was paused during `go test ./...`, and its time of day was then stepped by 21 s. Every later run of the lab in
that process failed: each receipt was "dated 21 s after its call".

**Cause.** A recording's clock never steps, on purpose, and is anchored when the process starts. The replicas rightly follow the machine's time of
day. So the receipts were right, and the checker's dates were wrong.

**Fix.** The journal measures the time of day against its own clock whenever it writes, and records a step of a second or more. From then on a receipt
may be off by that much, in that direction, and by no more. A step excuses nothing else, and a run with no step is checked exactly as before.

**Test.** `TestAJournalRecordsAStepOfTheTimeOfDayOnce`, and three cases in the checker's tests, of which two must still fail the rule. No test steps
the real clock.

**Cost.** None to the product.

**What remains.** The two black-box checkers still report such a step as a violation.
