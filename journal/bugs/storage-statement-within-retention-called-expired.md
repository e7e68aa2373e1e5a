# A statement or a past balance well within retention was refused as expired

**Status: fixed.**

**How it showed.** An independent check of storage made a cut, waited for longer than `retain_age`, and paid again. A statement from a time just before that payment got `EXPIRED`, although no record since that time was missing. Another check once saw a statement with the default start get `EXPIRED` before any line.

**Cause.** A search by time was sure of its start only if it could read a retained record that was no later. And a statement with the default start began again after an expiry only while its first page had no lines, although no caller had seen those lines.

**Fix.** The search also compares the time with that of the last expired record. Until thinning, that record can still be read. From cluster version 6, the thinning leaves its position and time in the state. A time for each segment in the manifest would have done too, but would have changed the format that the archive shares. A first page now drops its lines, and begins again.

History that was thinned before version 6 has left no time. So the false refusal can last until the next expiry after the upgrade.

**Tests.** `TestAStatementMayBeginInTheQuietSpellAfterExpiredHistory`, `TestAStatementWithTheDefaultStartOutlastsAnExpiryInItsFirstPage` and `TestTheTimeOfTheLastExpiredRecordOutlastsThinningAndRestarts`.

**Cost.** About 15 bytes in each manifest.
