# In a file for `--legs`, an amount with a decimal comma could pass for two fields

**Status: fixed.** Found by two independent checks of the commands.

**How it showed.** Under the header `debit,credit,amount,note`, and with the note left out, `25,5`, `25,00€` and `1234,567` paid their first halves.

**Cause.** Such a row is well-formed CSV, with a note that begins with digits. The first fix listed two shapes of number, and missed the others.

**Fix.** In a sum of money, a comma is followed by one to three digits, whether they are a group or decimals. A row is refused if an unquoted field that begins so follows its amount and a comma, unless that field is a date or a time.
Four digits or more, as in an invoice's number, are taken for a field.

**Test.** `TestNoAmountWithADecimalCommaPassesForTwoFields`. `TestLegsAreReadAsSpreadsheetsSaveThem` has the files that must still work.

**Cost.** A field after the amount needs quotation marks if it begins with a number below 1,000.
