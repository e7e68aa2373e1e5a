# East of UTC, `import` booked every dated payment on the day before

**Status: fixed.** Found by an independent check from the outside.

**How it showed.** With `--zone Europe/Berlin`, the payments of 1 February were in January's statement.

**Cause.** A date stood for local midnight, and statements know only days in UTC.

**Fix.** A date stands for the first instant at which that day has begun both in the zone and in UTC. It needs no `--zone`. Midnight in UTC alone would have shown the day before to everyone west of it. An account with only a date opens earlier if a payment of that local day comes first.

**Test.** `TestATimeIsKeptOrRefused` and `TestAnAccountWithOnlyADateIsOpenForAllOfThatLocalDay` in `internal/archive/importer`.

**Cost.** A ledger that is already imported keeps its times, since nothing shows which of them were dates. Give its statements times with the zone's offset. A file that mixes dates with times just after local midnight may be refused as unsorted.
