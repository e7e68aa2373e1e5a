# A program of e27a0155 was told that a new id would never run, and the id then ran

**Status: fixed.** Found by an independent check, in a cluster that had forgotten ids.

**How it showed.** The old command looked up a new random UUID, and printed "the operation will never run". A transfer with that id was then applied.

**Cause.** [An earlier fix](storage-look-up-calls-a-forgotten-id-absent.md) gave "id expired" a second meaning: "may have run, and can still run". A write whose `after` was too old got the same answer, and could run with a later one.

**Fix.** Both now get ["id in doubt"](../ids-in-doubt.md), at every cluster version. A client that does not know that answer gets an unknown outcome for a write, and for a look-up a failure that claims nothing.

**Tests.** `TestAnEarlierClientCannotMisreadAnIDInDoubt` and `TestAnIDInDoubtIsAnOutcomeOnlyForAStockCallerThatUnderstandsIt`, in `internal/front/api`.
The check's own script starts this build at cluster version 5, which it now refuses, so that script no longer runs.

**Cost.** An earlier Go client retries such a write until its deadline. Its look-up fails the other look-ups of its batch.
