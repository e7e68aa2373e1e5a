# A power cut can lose the stored starts of older eras

**Status: fixed.** The fix is [generations](../generations.md), from cluster version 5. Version 5 stores no more starts of eras. Generations are listed in checkpoints, which are never rewritten, and the standing is in the hard state, which has two copies. The marked test of the old list is deleted.
The rest of this page describes version 4, which keeps the bug until its upgrade is finalised.

**How it showed.** [An independent review](../checks/review-of-the-last-fixes.md) cut the power during 1,070 stores of [the list of older eras](stall-a-quorum-that-missed-many-eras-looks-like-a-rival.md), on a simulated disk
that may scramble a sector under a write. 19 of the cuts lost starts that had been stored earlier. Also, `ledgerlog verify` passed a damaged list, and a replica mended one without a word.

**Cause.** The list has one copy, which is rewritten in place whenever a ninth or later era begins. The log's report left out what the reader had found.

**Fix.** `verify` now reports a damaged list as a problem. A replica that starts on one logs a repair, and counts it.

**Tests.** `TestVerifyFindsADamagedStartOfAnOlderEraAndAStartReportsItsRepair` failed before. `TestAPowerCutLosesNoStoredStartOfAnEra` is expected to fail.

**Cost.** None.

**What remains.** The torn write itself. No entry and no hard state is lost, and the replica copies the missing starts from a peer as it recovers.
If every later disk has lost the same start, a disk that returns from that era [is treated as a possible rival](stall-a-quorum-that-missed-many-eras-looks-like-a-rival.md): it may set its data aside, or a cold start may wait for an operator.
A fix needs a second copy of the list, and so a new format for the file that holds the hard state. None has been tried.
