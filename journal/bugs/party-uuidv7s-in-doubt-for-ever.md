# After one id from a fast clock, every new UUIDv7 of a party was in doubt for years

**Status: fixed.** Found by an independent check of the core.

**How it showed.** Under `retain-ids`, a party sent 50,000 raw hashes, and one UUIDv7 that was 10 s ahead. Once those were forgotten, each of its writes without `after` was refused.

**Cause.** One cover of 64 ranges had all the party's dates. It filled the gap from the fast id's second to the first hash's date, which included the present.

**Fix.** From cluster version 8, dates within a year and dates beyond have a cover each. A thinning notes both forms, and the version at its end chooses, so one that spans the upgrade gives the same result everywhere.

**Test.** `TestAPartysHashesAndFastClockLeaveItsPresentIDsOutOfDoubt` in `internal/execution/statemachine`.

**Cost.** Up to 128 more ranges for such a party. A gap that version 7 has filled stays in doubt, since it may hide real dates.
