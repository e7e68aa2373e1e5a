# A look-up with its first `after` said that a forgotten payment never ran

**Status: fixed.** The fix holds from cluster version 8. Found by an independent check of restores and imports. It is a part of [an open bug](storage-forgotten-id-from-a-fast-clock-looks-absent.md), whose proof covers only calls without `after`.

**How it showed.** An id from a fast clock was forgotten before version 7. Within an hour of its date, a retry with `after` got `STALE`, but a look-up with the same `after` found nothing.

**Cause.** A look-up took the id's date as a proof, even when `after` said that the id might be as old as the forgotten history. In a log that has not noted every date, that date is only a presumption.

**Fix.** In such a log, a look-up whose `after` is before the last forgotten id answers "id in doubt". Execution is unchanged.

**Test.** `TestALookUpWithItsFirstAfterDeniesNoUnnotedID` in `internal/execution/statemachine`.

**Cost.** In such a log, a look-up of a new UUIDv7 with too old an `after` is in doubt too.
