# In a migrated ledger, the archive said that a forgotten payment never ran

**Status: fixed.** Found by an independent check of exactly-once.

**How it showed.** Version 4 forgot an id from a clock that was a minute fast. Later traffic closed the id's second. A look-up then found nothing, even with the first `after`.

**Cause.** The archive proves an id absent by searching from shortly before its date. That relies on a kept receipt for every earlier id from a fast clock. `Lookup.conclude` allowed for `retain-ids`, but not for expiry at version 4.

**Fix.** The proof counts only if the log has forgotten no id since the caller's `after`, whatever made it forget. Otherwise the answer stays "id expired", which says that the operation may have run. Replicas, fronts and the Go client pass `after` on to that search.

**Test.** `TestTheArchiveDeniesNoForgottenID` in `internal/archive/history`.

**Cost.** In such a ledger, a look-up needs `after` to learn that an expired id never ran. Under `retain-ids` it can now learn that too.
