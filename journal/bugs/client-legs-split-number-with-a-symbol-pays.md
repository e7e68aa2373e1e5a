# `--legs` paid half of a number that had a currency sign or grouped digits

**Status: fixed.** Found by an independent check of the clients. It remained of [the decimal comma](client-legs-with-a-decimal-comma-pay.md).

**How it showed.** Under `debit,credit,fee,amount,note`, with the note left out, the row `bank,bob,$1,250,9000` paid 250. So did `EUR 1,250`, and `1.234,50` paid 50. The amount `25,50€ rent 05/2027` paid 25.

**Cause.** The pattern for a sum of money knew only bare digits before the comma, and only an ASCII space before a later word.

**Fix.** It now has every part of a written sum: a currency code or sign, grouped digits, and any kind of space. A field that merely ends in a digit, such as `INV-7` or `INV7`, is no sum.
A second check found that the first version missed currencies with letters, as in `R$ 12,50`, `kr 12,50`, `EUR1,250` and `25,50EUR rent 05/2027`. Those are now refused too, and so is a sum with a typeset minus.
No pattern can know every way to write money. The doubt arises only if a row also leaves out its last column.

**Test.** New cases in `TestNoAmountWithADecimalCommaPassesForTwoFields` and `TestARowIsRefusedOnlyIfACommaInANumberCouldChangeItsLeg`.

**Cost.** More rows need quotation marks, such as one with `INV 7`, then an amount below 1,000, and then a number. So does a note such as `1st rent 2027` straight after the amount.
