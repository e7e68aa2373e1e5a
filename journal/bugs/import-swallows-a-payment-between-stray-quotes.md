# `import` swallowed a payment between two stray quotation marks

**Status: fixed.** Found by an independent check of restores and imports. It was caused by 0d4bde36, [the fix for a quoted address](user-import-refuses-a-quoted-memo-of-two-lines.md).

**How it showed.** Two lines with a stray `"` each became one payment, with exit code 0.

**Cause.** A hidden line counted as a row only if it had a valid time and an amount in their columns. An earlier comma shifted those columns, and a repeated hour was no valid time.

**Fix.** A row is refused if two of its lines show the same sign of a row, in whichever columns. For a payment, one sign is a full line with a date in any format. The other is two known accounts and an amount, as far apart as their columns are.
For an account, a full line with a currency is a further sign. A line with neither a date nor known accounts is still taken for text.

**Test.** `TestTheFirstBadLineIsNamedAndNothingIsLeft` and `TestValidRowsAreNotTakenForSplitNumbersOrHiddenRows` in `internal/archive/importer`.

**Cost.** A memo is refused if one of its later lines has as many fields as a row, and a date among them. Rows of one line are not examined.
