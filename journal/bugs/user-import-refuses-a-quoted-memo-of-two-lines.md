# `import` refused a quoted memo with a line break and a few commas

**Status: fixed.** Found by an independent check as a user.

**How it showed.** One address in a memo stopped the whole import.

**Cause.** Any field with a line break and enough separators was taken for two stray quotation marks.

**Fix.** A row is refused only if two of its lines could each be a row: they have enough fields, and a time and an amount in their places, or an account's id and currency. That was [too narrow](import-swallows-a-payment-between-stray-quotes.md).

**Test.** `TestValidRowsAreNotTakenForSplitNumbersOrHiddenRows` in `internal/archive/importer`.

**Cost.** None.
