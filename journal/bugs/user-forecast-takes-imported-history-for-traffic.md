# After an import, the forecasts took years of history for minutes of traffic

**Status: fixed.** Found by an independent check as a user.

**How it showed.** An idle ledger with a million imported payments forecast 5.2 GB of kept receipts a day.

**Cause.** Imported history has no age, and `Machine.Growth` divided all of it by the log's age.

**Fix.** The pace of bytes begins at the first segment that has an age. The pace of ids leaves out the records before the first writer other than `import`.

**Test.** `TestImportedHistoryIsNoTraffic` in `internal/archive/importer`.

**Cost.** The share of ids that leave receipts is still that of all retained history, imported or not.
