# `ReadCut` answers `EXPIRED` for an expired id that was never a cut

**Status: open.** It remains only in a log that thinned history before cluster version 8, or has forgotten ids. Found by an independent check of the core.

**How it shows.** A transfer's record expires from history. `ReadCut` of that id then fails with `EXPIRED`, although the API promises `NOT_FOUND` for an id that made no cut. So does an unused id that is too old for the cluster to know.
The message is true, since the id is not among the latest cuts, and no data is wrong.

**Cause.** `missingCut`, in `internal/front/api/cut.go`, goes by a look-up of the id. What expiry leaves of a record does not say its kind, and of an old UUIDv7 nothing is left.

The Go client then said "cut ... is gone", also of an id that was only in doubt, in a log that had never made a cut.

**Fix.** This page used to say that only keeping every cut's id could tell the two apart. That overlooked two things which the state already has.

- The oldest kept cut names the cut before it. If there is none, no cut has gone, and any other id gets `NOT_FOUND`.
- A kept receipt has a digest of the operation's body, and a cut's body is only its id. So the digest says whether the id made a cut.

Only a cut that is known to have been made is called gone.

From version 8, a cut always leaves a kept receipt, as an opening does. So if all of a log's thinning has followed that rule, an id of a closed second without a receipt was no cut.

**What remains.** Earlier thinning left the same state for a cut and a transfer of a closed second. There, once a cut has gone, an id of a closed second or in doubt still gets `EXPIRED`, with a message that says that nobody can tell. `NOT_FOUND` could tell an auditor that a real cut was never made.

**Tests.** `TestAnExpiredIDIsToldFromAnExpiredCutWhileAnythingIsLeftOfIt` in `internal/execution/statemachine` shows both sides, and `TestAnIDThatVersion7ThinnedIsToldFromAnExpiredCut` is expected to fail. See also `TestOnlyACutThatWasMadeIsCalledGone` in `internal/front/api`.

**Cost.** One more look-up for a missing cut, and 36 bytes for each expired cut.
