# A look-up said that a payment had not been made, if the cluster had forgotten its id

**Status: fixed.** The answer has since become ["id in doubt"](../ids-in-doubt.md).

**How it showed.** An independent check paid at cluster version 4, let the record expire, and looked the id up. It found nothing, and paid again. `retain_ids` does the same. [The first fix](archive-advice-pays-a-forgotten-id-twice.md) changed only the advice, as a later review found.

**Cause.** A look-up took "no trace" for "never ran", also in a log that had deleted traces.

**Fix.** Once a log has forgotten any id, a look-up of an unknown id answers "id expired", unless one of two things rules that out.

- The id is a UUIDv7 that is dated after the forgotten history. As at the upgrade to version 5, that trusts a client's clock not to be over 5 s ahead, or less if under ten seconds of history are held.
- The look-up has `after`, and every id since that position is remembered. The field is new. Without it, a caller with random ids could never again be told that an id has not run.

This changes no outcome in the log, so it holds at every cluster version. The archive calls an id unused only if its second is closed.

| Other option | Why not |
|---|---|
| A flag beside "absent" | Existing callers would ignore the flag, and still pay twice. |
| A new outcome | Existing callers take any outcome but "applied" and "id expired" for a decline. |
| Search the archive | It indexes only UUIDv7 ids, and may not exist. |

**Tests.** `TestOnlyALaterUUIDv7OrALaterPositionRulesOutAForgottenID`, `TestALookupsAfterRulesOutForgottenIDs` and `TestOnlyALookupAfterTheForgottenIDsCallsAnIDAbsent`. The simulator now rejects "absent" for a forgotten id, so `TestScripts` and `TestSeeds` fail without the fix.

**Cost.** In a cluster that has forgotten ids, a look-up needs `after` to learn that an id other than a recent UUIDv7 has not run.

**A fault of the first fix.** If the first id was forgotten during a search, the answer said "id expired" as of a position at which nothing had expired. Seed 889 showed that at d0511150.
Such a search is now repeated, and the seed passes. `TestNoIDIsInDoubtAsOfAPositionBeforeAnyWasForgotten` fails without either repetition.
