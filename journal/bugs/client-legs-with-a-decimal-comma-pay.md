# In a file for `--legs`, an amount with a decimal comma can pass for two fields

**Status: partly fixed.**

**How it showed.** Two independent checks of the commands typed such amounts under the header `debit,credit,amount,note`, and left the note out. `25,00` paid 25. It is now refused, as `1,000` is. But `25,5`, `25,00€` and `1234,567` still pay their first halves.

**Cause.** Such a row is well-formed CSV, with a note that begins with digits.

**Fix to try.** Refuse any unquoted field that follows the amount and begins with a digit. That would also refuse exported files whose next column is a date or an invoice number.

**Test.** `TestNoRowOfLegsIsGuessedOrPassedOver` has the case that is fixed. `TestNoAmountWithADecimalCommaPassesForTwoFields` is expected to fail.

**Cost.** A field after the amount needs quotation marks if its first word is two digits.
