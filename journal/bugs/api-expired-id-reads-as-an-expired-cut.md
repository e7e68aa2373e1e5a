# `ReadCut` answers `EXPIRED` for an expired id that was never a cut

**Status: open.** Found by an independent check of the core.

**How it shows.** A transfer's record expires from history. `ReadCut` of that id then fails with `EXPIRED`, although the API promises `NOT_FOUND` for an id that made no cut. So does an unused id that is too old for the cluster to know.
The message is true, since the id is not among the latest cuts, and no data is wrong.

**Cause.** `missingCut`, in `internal/api/cut.go`, goes by a look-up of the id. What expiry leaves of a record does not say its kind, and of an old UUIDv7 nothing is left.

**Why it is not fixed.** A look-up gives the same answer for an expired cut and an expired transfer, so either reason is wrong for one of them. `NOT_FOUND` would be worse: it would tell an auditor that a real cut was never made.
Only keeping every cut's id for ever could tell them apart. That changes the state and its hash, grows without bound, and can't cover the cuts that have already expired.

**Test.** `TestTheIDOfAnExpiredTransferNamesNoCut` in `internal/api` is expected to fail.
