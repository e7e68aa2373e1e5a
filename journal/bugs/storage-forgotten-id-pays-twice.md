# A retry without `after` pays again once `retain_ids` has dropped its receipt

**Status: fixed.** Cluster version 7 [refuses an id in doubt](../ids-in-doubt.md). The rest of this page describes version 6. `retain_ids` is off by default.

**How it showed.** A review of the known limits listed it, and a test confirmed it.

**Cause.** A second closes only if it has eight ids. Any other id is remembered by its receipt alone, and `retain_ids` drops that receipt.

**Fix.** From version 6, thinning also notes the seconds that had too few ids to close. Once any receipt has been dropped, those seconds close. A single cut-off date would have been smaller, but one spell of clocks that were a year ahead would then refuse every UUIDv7 for a year.

**What remained.** Any other id can still run again, and so can a UUIDv7 that was thinned before version 6, or was dated over 5 s after its record or a year before. For ids without a date, no fix is possible. The setting exists to bound the space for ids, and a state of bounded size must take some forgotten id for a new one, or [refuse some new payment](client-late-single-call-pays-twice.md). A write that sets `after` is safe.

**Tests.** `TestAUUIDv7WhoseReceiptWasDroppedDoesNotRunAgain`. For version 7, `TestAForgottenIDDoesNotRunAgain` and `TestNoIDRunsTwiceUnderRetainIDs`.

**Cost.** With retention and under eight UUIDv7 ids a second, each manifest grows by up to 4 MB a year.
