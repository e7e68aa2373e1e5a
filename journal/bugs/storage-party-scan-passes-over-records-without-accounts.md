# A party's scan of the log passed over records while the accounts were not loaded

**Status: fixed.**

**Found by** an independent reading of [the fix for returning replicas](limits-returning-replica-with-many-holds-is-killed-at-every-start.md). It was shown only in a unit test.

**How it showed.** Between an install or a rollback and the loading of its accounts, a party's scan returned no records, and a later position to go on from.

**Cause.** With no accounts, nothing had an owner, so every record seemed hidden.

**Fix.** `Machine.RecordsOf` fails then, as the other reads of accounts do.

**Test.** `TestAnInstallLoadsNoAccountsBesideTheOldOnes` in `internal/execution/statemachine`.

**Cost.** None.
