# At cluster version 5, an opening that reused a payment's id made the log refuse its own archive

**Status: fixed.** Found by an independent check of the archive. It came with the [comparison of kept receipts](archive-of-version-5-adopts-a-copys-uploads-after-a-skip.md), and was never released.

**How it showed.** All archived history had expired, and an account was opened with the UUIDv7 of one of the last 32 archived payments. After an `archive repair`, backups and old reads stopped, with an error that blamed another branch.

**Cause.** The audit took an id's second to be closed only if a look-up said "id expired". Here the look-up found the opening, at another position, so the payment counted as one that the log had not made.

**Fix.** The audit asks the state whether the second is closed, whatever the look-up has found. It asks after the look-up, since a second may close meanwhile.

**Test.** `TestAnOpeningThatReusesAPaymentsIDDoesNotMakeTheArchiveForeign`, in `internal/replica/archiver`. `TestABranchThatMadeTheSamePaymentAtAnotherPositionIsNotAdopted` checks that any other id at another position still shows a branch.

**Cost.** A payment in a closed second no longer shows another branch, even if this log happens to have a receipt for its id at another position.
