# One damaged old object keeps new payments out of the archive until all retained history is read again

**Status: open.** An independent check of the archive found it.

**How it showed.** The read-back before expiry found one damaged descriptor. With 200 retained segments and 80 ms a request, a new payment's backup then took 40 s, against 8 s without the damage. The wait grows with retention. Nothing is wrong afterwards.

**Cause.** The audit takes the progress back to the damaged segment, which is among the oldest. Batches then go in order, and read every sound segment again.

**Fix to try.** Mend that one segment in place. No attempt has been made yet.

**Test.** `TestOneDamagedOldObjectDoesNotSendTheArchiveBackOverSoundHistory` is marked as expected to fail.

**Cost.** None yet.
