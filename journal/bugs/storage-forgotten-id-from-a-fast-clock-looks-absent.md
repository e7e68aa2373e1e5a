# A forgotten UUIDv7 from a clock that was over 5 s ahead can look absent

**Status: open.** It remains of [the fix for forgotten ids](storage-look-up-calls-a-forgotten-id-absent.md), and needs `retain-ids` or expiry at cluster version 4.

**How it shows.** A payment's id is dated an hour ahead. For up to an hour after its receipt is dropped, a look-up finds nothing, where it should say "id expired".

**Cause.** A look-up takes a UUIDv7 that is dated over 5 s after the forgotten history for one that cannot have been forgotten.

**Why it is not fixed.** No trace of such an id is left. The log could store the latest date that it has forgotten, but one wrong clock would then make every look-up of a new id say "id expired" until that date. Keeping each such receipt until its own date has expired would work, but changes the stored state. Neither was built.

**Test.** `TestAForgottenUUIDv7FromAFastClockDoesNotLookAbsent`, in `internal/statemachine`, is expected to fail.

**Cost.** None, since nothing has changed.
