# An account could be opened with an expired payment's id, and a look-up then hid the payment

**Status: fixed.**

**How it showed.** An independent check of exactly-once opened an account with the UUIDv7 of a transfer that had expired. A look-up of that id then gave the opening, so the id had run twice and the payment seemed never to have been made.

**Cause.** Openings were exempt from closed seconds, so that an account could be named by an old UUIDv7. The simulator excused the case.

**Fix.** From cluster version 6, a new opening in a closed second gets "id expired", as any other operation does. A retry of an opening still gets its kept receipt. The simulator allows the old outcome only at version 5.

We also considered letting the opening run, and answering look-ups of its id with "id expired". But the id would still run twice, and a retry of the opening would contradict the look-up.

**Test.** `TestAnOpeningCannotTakeTheIDOfAnExpiredPayment`.

**Cost.** With retention, an account cannot be opened with a UUIDv7 that is dated in expired history.
