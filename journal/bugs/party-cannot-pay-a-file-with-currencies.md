# A party could not pay another bank from a file with a column of currencies

**Status: fixed.** Found by an independent check of the clients.

**How it showed.** `transaction --legs`, with a party's certificate, said "there is no account bob" of a payee that exists.

**Cause.** `checkCurrencies` read both accounts of each leg, and took a hidden account for a missing one.

**Fix.** A payee that the caller cannot read is left to the ledger, which declines a leg whose payee is unknown, or differs in currency from the payer. The payer is still checked.

**Test.** `payments.txtar` in `cmd/ledgerlog`.

**Cost.** An unknown payee now gets a declined receipt, as it does from a file without that column.
