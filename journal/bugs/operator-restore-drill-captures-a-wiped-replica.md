# A restore drill captured a live replica that was wiped during the drill

**Status: fixed.**

**Found by** an independent check of the operator's tools.

**How it showed.** The wiped replica joined the drill's log, and at its live address confirmed a payment that the live log lacked. If the drill's `init` was waiting, the replica answered it, and then exited.

**Cause.** [The restored log kept the live addresses](archive-restore-drill-costs-the-live-cluster-voters.md), so the drill dialled the replica and told it the drill's addresses. And a watermark barred only another branch of its own log.

**Fix.** A new log inherits no addresses, so the two clusters never meet. A blank replica also follows no voter of another log than its watermark's, unless it has answered that log's founding or roll call.
It must answer those, since a real restore leaves the watermarks in place. So a drill whose own cluster file names a live address still needs an authority of its own.

**Test.** `TestAWipedMemberJoinsNoOtherLogThanItsWatermarks` in `internal/replica`.

**Cost.** A machine that missed a salvage or a restore joins the new log only once its watermark is moved aside.
