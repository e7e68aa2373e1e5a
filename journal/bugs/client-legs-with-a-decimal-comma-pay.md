# In a file for `--legs`, an amount with a decimal comma could pass for two fields

**Status: fixed.** Found by two independent checks of the commands.

**How it showed.** Under the header `debit,credit,amount,note`, and with the note left out, `25,5`, `25,00€` and `1234,567` paid their first halves.

**Cause.** Such a row is well-formed CSV, with a note that begins with digits. The first fix listed two shapes of number, and missed the others.

**Fix.** A row is refused if two of its fields read as one sum of money, and the row with those joined is a leg too, but another one. In a sum, a comma is followed by one to three digits. Four or more, as in an invoice's number, are taken for a field, and so are digits after a space.

A first version looked only at how the field after the amount begins. A third check found that it refused every UUIDv7 there, and missed a comma in an earlier column, or after a field of two lines.

**Test.** `TestNoAmountWithADecimalCommaPassesForTwoFields` and `TestARowIsRefusedOnlyIfACommaInANumberCouldChangeItsLeg`. `TestLegsAreReadAsSpreadsheetsSaveThem` has the files that must still work.

**Cost.** A number below 1,000 needs quotation marks if it follows the amount.
