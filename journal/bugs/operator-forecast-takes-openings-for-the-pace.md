# Status forecast a full disk after a new ledger had opened many accounts

**Status: fixed.**

**How it showed.** An independent check opened 100,000 accounts. Status forecast a full disk in 30 days, and advised `set retain-ids`, which weakens exactly-once.

**Cause.** `ForecastKept` took the mean pace of a young log for the pace of months. It counted openings, although `max_accounts` bounds them.

**Fix.** The pace of kept receipts leaves out the share of retained history that must be openings, by the number of accounts.

**Test.** `TestOpeningTheAccountsOfANewLedgerForecastsNoFullDisk`, which also demands the warning for as many transfers.

**Cost.** None, since [a second fix](operator-forecast-subtracts-openings-that-it-never-counted.md).
