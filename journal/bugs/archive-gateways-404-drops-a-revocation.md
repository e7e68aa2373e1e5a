# One 404 from a gateway made a restore drop a revocation

**Status: fixed.**

**How it showed.** An independent check restored a log a second time, while a reverse proxy answered one request for the later log's origin with a plain 404. The plan named neither that log's payments nor its revocation, and the revoked key moved money.

**Cause.** The S3 library makes up the code `NoSuchKey` for any 404, and a log without an origin passed for a log without predecessors, although a listing had just shown that origin. Of the same kind: any well-formed page passed for an empty listing, a 416 for an empty object, a page with status 200 for a damaged object, and an empty mount point for an empty bucket.

**Fix.** A listing must confirm any answer of S3 but the range that was asked for, and must have S3's root element. A directory calls nothing absent unless it holds `README` or `logs`. A listed log must have its origin. `restore`, `salvage` and `archive verify` fail if any object that they have listed or read is gone later.

**Test.** `TestAGatewaysAnswerIsNeitherAnAbsenceNorAnObject` and `TestAnOutageIsNeverAMissingObject` in `internal/archive/bucket`. `TestAnObjectThatWasJustSeenChangesNoPlanByItsAbsence` in `internal/replica/archiver` hides each object from each answer in turn.

**Cost.** One more request for each object that is missing, and so for each upload. Those commands may have to be repeated if a pruning runs beside them.

**The check's own script** stops at its first restore, which now needs `--replaces`. With that flag added, it passes.
