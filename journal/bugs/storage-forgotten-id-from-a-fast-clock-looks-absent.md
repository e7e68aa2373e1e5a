# A forgotten UUIDv7 from a clock that was over 5 s ahead can look absent

**Status: limit.** Cluster version 7 [notes every date](../ids-in-doubt.md), and refuses the id's write too. What earlier versions never noted is [a stated limit](../../docs/guarantees.md#what-was-deleted-cannot-be-told). It remains of [the fix for forgotten ids](storage-look-up-calls-a-forgotten-id-absent.md), and needs `retain-ids` or expiry at cluster version 4.

**How it shows.** A payment's id is dated an hour ahead. For up to an hour after its receipt is dropped, a look-up finds nothing, where it should say "id expired".

**Cause.** A look-up takes a UUIDv7 that is dated over 5 s after the forgotten history for one that cannot have been forgotten.

**Fix.** From cluster version 6, thinning notes the second of each id that is dated ahead of its record. Once that id's receipt is dropped, a look-up doubts the ids of its second. No write is refused for them.
The latest such date alone would be smaller, but one wrong clock would then make every look-up of a new id say "id expired" until that date.

**What remained at version 6.** An id that was thinned or lost before version 6 left no such note. Nor does one that is dated over a year ahead: one hash in 64 looks like that, and the set would grow with them for ever.
Such an id looks absent during the year before its date.

**Tests.** `TestAForgottenUUIDv7FromAFastClockNeitherLooksAbsentNorRunsAgain`, and for the limit `TestOnlyAfterProtectsAnIDWhoseLeadAnEarlierVersionDidNotNote`, in `internal/execution/statemachine`.

**Cost.** Checkpoints hold one more set of seconds: nothing without fast clocks, and at most 4 MB a year.
