# A file of legs that said JPY paid EUR

**Status: fixed.**

**How it showed.** `ledgerlog transaction --legs` with a row `bank,bob,90000,JPY`, under a heading `currency`, paid 900.00 EUR and exited with 0.

**Cause.** A leg has no currency, and every column but three was taken for a note.

**Fix.** A column holds currencies if its heading says so, or if it has only ISO codes, which covers headings in other languages. `transaction` and `hold place` read the accounts first, and refuse the file at the first line that disagrees with either account. An account's currency never changes, so no race can undo that check. An account that does not exist is refused too, because it could be opened in another currency before the write.

**Tests.** `TestAColumnOfCurrenciesIsKnownByItsHeadingOrItsCodes`, and the script `payments`.

**Cost.** One read before such a write. A file with a column for some other currency, such as that of the original invoice, must lose that column.
