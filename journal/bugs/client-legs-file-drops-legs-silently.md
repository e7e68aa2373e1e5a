# `transaction --legs` could pay only a part of its input

**Status: fixed.** Found by an independent check of the commands.

**How it showed.** A second `--legs` replaced the first. A table with semicolons passed for the title of a table with commas. Ditto marks swallowed a row, and `1,000` before an empty note paid 1.

**Cause.** The parser kept the last value of any repeated flag. The reader of legs checked only the rows that it had found, under the one separator that it had chosen.

**Fix.** Any repeated flag that takes one value is refused. Every line that is not read as a row is searched for a leg or a header, under each separator. An amount and its next field are refused if together they read as a grouped number. A first version excused them if another row had a number in that column, and an independent check showed that it still paid 1. A decimal comma in a file with commas, such as `25,00` before an omitted last column, still reads as 25: nothing tells it from a code of two digits.

**Test.** `TestNoRowOfLegsIsGuessedOrPassedOver`, and `cmd/ledgerlog/testdata/typed.txtar`.

**Cost.** A repeated flag is an error, and so is an unquoted field of three digits just after an amount under 1000.
