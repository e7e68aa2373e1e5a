# Rare errors of the bucket kept the audit of many segments from ending, which stopped all archiving

**Status: fixed.**

**How it showed.** An independent check of the archive cut one response in 500 short, on a log of 5,000 segments. No backup succeeded, and no new payment was archived.

**Cause.** The audit before a snapshot made one request for each retained segment, and began again after any error. A quiet log seals a segment a minute.

**Fix.** The audit's requests for blobs, and a task's listings, are each tried three times. Only the newest 1,000 blobs are asked for one by one. A listing covers the rest, at 1,000 a request.

**Test.** `TestAnAuditOfManySegmentsEndsInSpiteOfErrors` in `internal/replica/archiver`.

**Cost.** Only `archive verify` finds an older blob that is too short, as with any other damage.
