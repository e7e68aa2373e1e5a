# A copy's dispute reached beyond the owner's log, and stopped the owner's archive

**Status: fixed.**

**Found by** an independent check of the operator's tools.

**How it showed.** A test copy archived 40,000 payments to its own copy of the bucket, and was then pointed at the real one. Once the disputed position had expired, the real cluster's backups failed for good.

**Cause.** [An earlier fix](archive-a-copys-dispute-locks-the-owner-out.md) stretched a dispute to all that the disputer had verified elsewhere, so that it would bind the disputer. It also bound an owner that had not come so far.

**Fix.** A dispute names only the foreign segment. [Signatures](archive-another-branch-is-served-and-verified.md) keep the disputer out.

**Test.** `TestTheDisputeOfACopyThatIsFarAheadDoesNotBindTheOwner`, in `internal/replica/archiver`.

**Cost.** None.
