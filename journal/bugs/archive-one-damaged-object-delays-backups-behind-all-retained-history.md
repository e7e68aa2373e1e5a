# One damaged old object kept new payments out of the archive until all retained history was read again

**Status: fixed.** An independent check of the archive found it.

**How it showed.** The read-back before expiry found one damaged descriptor. With 200 retained segments and 80 ms a request, a new payment's backup then took 40 s, against 8 s without the damage. The wait grew with retention.

**Cause.** The audit took the progress back to the damaged segment, which is among the oldest. Batches then went in order, and read every sound segment again.

**Fix.** From cluster version 6, nothing expires without a read-back, so a loss before the archive's end needs no lower progress. An ordinary batch of just the lost segments mends them, and a second replica verifies it.
That also covers an object that the audit before a snapshot finds missing. The progress still goes back if the archive's end is lost, and at version 5, where only the progress holds back expiry.

**Test.** `TestOneDamagedOldObjectDoesNotSendTheArchiveBackOverSoundHistory`, in `internal/replica/archiver`.

**Cost.** Each run of lost segments takes a batch and an audit of its own.
