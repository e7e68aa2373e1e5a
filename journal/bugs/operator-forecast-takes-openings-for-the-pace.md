# Status forecasts a full disk after a new ledger has opened many accounts

**Status: open.**

**How it showed.** An independent check opened 100,000 accounts. Status forecast a full disk in 30 days, and advised `set retain-ids`, which weakens exactly-once.

**Cause.** `ForecastKept` takes the mean pace of a young log, over at least ten minutes, for the pace of months. It counts openings, although `max_accounts` bounds them.

**Fix to try.** Leave openings out of the pace of kept receipts.

**Test.** `TestOpeningTheAccountsOfANewLedgerForecastsNoFullDisk`, in `internal/headroom`, is marked as expected to fail.

**Cost.** None yet.
