# Under `retain-ids`, a new id was in doubt although its `after` was younger than that setting

**Status: fixed.**

**Found by** the simulator, at seed 1000003010 of a2ec8592. Only version 7 refuses ids in doubt, so no release had it.

**How it showed.** A write got "id in doubt", and did not run. No id paid twice.

**Cause.** The last file of kept receipts also stands for all later thinned positions that left no receipt, but it kept the age of its last receipt.
When that receipt was old enough, the file was dropped, and all its positions counted as forgotten. In a ledger whose payments have UUIDv7 ids, that could reach from the openings to the end of expired history.

**Fix.** From version 7, a file has the age of the last position that it stands for.

**Test.** `TestAnAfterThatIsYoungerThanRetainIDsProvesAnIDNew`.

**Cost.** While no new receipts are left, or too few to fill it, the last file outlasts `retain-ids`. It is at most one segment in size.
