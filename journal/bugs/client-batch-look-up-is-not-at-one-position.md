# The Go client's `Lookups` showed a later payment without an earlier one

**Status: fixed.** Found by an independent check, in a cluster that had forgotten ids and had an archive.

**How it showed.** One call paid with a new UUIDv7 and then with a name. A look-up of both said, at position 322, that the first was absent and the second was at 324. That took no fault, and happened in 1,203 of 1,635 answers.

**Cause.** The client asked the archive about each id that the replica could not tell, and put the results under the first answer's position. That second look-up also reads the present log, in which an id in doubt may have run meanwhile.
A replica's own search of the archive had the same flaw, if the later record had expired by the time of the search.

**Fix.** Neither search adds a record that is later than the answer's position. Neither asks the archive about an id in doubt unless it is a UUIDv7, since the archive indexes no other.
An earlier Go client is never given an id in doubt, so it cannot ask again.

**Tests.** `TestALookUpTakesNothingFromAfterItsPosition` in `client`, and `TestTheArchiveAddsNoRecordFromAfterALookUpsPosition` in `internal/archive/history`. The simulator checks the second too.
The check's own script starts this build on directories of cluster version 4, which now need a migration, so it no longer runs.

**Cost.** None.
