# `import` read `1,000` as 1, with the memo `000`

**Status: fixed.** Found by [an independent check of the manual](../checks/package-and-manual-for-version-7.md).

**How it showed.** The row left out its empty last column, so it had the right number of fields.

**Cause.** Only `--legs` looked for a comma within a sum.

**Fix.** Both now read through the package `csvfile`. A row is refused if two fields may be one sum, and its other reading is valid and changes a number.
Two columns of numbers are judged more narrowly, since `100,7` is an ordinary overdraft and party: a leading zero or a group of thousands makes a doubt. For a leg's number or a balance, which other rows must bear out, only a leading zero does.

**Test.** `TestTheFirstBadLineIsNamedAndNothingIsLeft` and `TestValidRowsAreNotTakenForSplitNumbersOrHiddenRows` in `internal/archive/importer`.

**Cost.** A memo such as `12 Main Street` just after the amount needs quotation marks, or another separator. A million lines with memos took 3.4 to 3.8 s, against 3.7 to 3.8 s. With two pairs of adjacent numbers in each line, they took 4.0 to 4.5 s, against 3.2 to 3.8 s.
