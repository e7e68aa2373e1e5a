# A forgotten UUIDv7 from a clock that was over 5 s ahead can look absent

**Status: open.** Cluster version 7 [notes every date](../ids-in-doubt.md), and refuses the id's write too. Version 8 narrows what earlier versions never noted to two hours. It remains of [the fix for forgotten ids](storage-look-up-calls-a-forgotten-id-absent.md), and needs `retain-ids` or expiry at cluster version 4.

**How it shows.** A payment's id is dated an hour ahead. For up to an hour after its receipt is dropped, a look-up finds nothing, where it should say "id expired".

**Cause.** A look-up takes a UUIDv7 that is dated over 5 s after the forgotten history for one that cannot have been forgotten.

**Fix.** From cluster version 6, thinning notes the second of each id that is dated ahead of its record. Once that id's receipt is dropped, a look-up doubts the ids of its second. No write is refused for them.
The latest such date alone would be smaller, but one wrong clock would then make every look-up of a new id say "id expired" until that date.

**What remained at version 6.** An id that was thinned or lost before version 6 left no such note. Nor does one that is dated over a year ahead: one hash in 64 looks like that, and the set would grow with them for ever.
Such an id looks absent during the year before its date.

**At version 8.** A log that has thinned or lost any history under an earlier version takes a UUIDv7 for new only if it is dated within an hour of the log's time. Any other unknown id needs `after`, for a write and for a look-up.
So such a retry is safe except within an hour of its id's date, and an id whose date had passed by the upgrade is safe an hour later. `upgrade finalize` asks first. A call that has its first `after` is safe at any time, [a look-up too](lookup-with-first-after-denies-a-forgotten-payment.md).
The state of version 7 does not show whether an earlier version had thinned, so the rule also covers a log that began at version 7, once it forgets ids.

**What remains, and why.** Take two logs that differ only in the id of one forgotten payment: in the first that id is X, dated at a future time D. Their states are the same, but for hashes.
At D a write with the id X arrives without `after`. In the first log it is a retry, and in the second a new payment from a right clock. Both get one answer.
So the only full fix refuses every write without `after`, for ever. That would stop each plain client of a migrated ledger, and was rejected as worse than the bug. The dates cannot come from an archive in general, since version 4 had none.

That refusal was then built: [the patch](storage-forgotten-id-from-a-fast-clock-looks-absent.patch) applies to 7f0d5752. The marked test passes with it. But every new UUIDv7 without `after` is then in doubt, and so is its look-up, so two other tests fail.
It would stop the plain clients of every log that forgets ids and had expired any history before version 8, even one that began at version 7 and so is safe. It stays out.

**Tests.** `TestAForgottenUUIDv7FromAFastClockNeitherLooksAbsentNorRunsAgain` and `TestAnIDWhoseLeadAnEarlierVersionDidNotNoteDoesNotRunAgain`, in `internal/execution/statemachine`. `TestAnUnnotedIDDoesNotRunAgainAtItsOwnDate` is expected to fail.

**Cost.** Checkpoints hold one more set of seconds: nothing without fast clocks, and at most 4 MB a year. At version 8, a backlog of over an hour needs `after` in such a log. So does the look-up of a new id, if the log's time is over an hour old.
