# A CSV statement has no mark by which a spreadsheet would know it for UTF-8

**Status: open.**

**Found by.** A trial of small inputs at a5bef346.

**How it showed.** A statement with an umlaut in a memo is plain UTF-8, which a spreadsheet may read in another encoding.

**Cause.** `statementPrinter` writes no byte-order mark.

**Possible fix.** None has been tried. Write one. A program that reads the first column's name would then have to skip the mark.

**Test.** The script `statement-with-an-umlaut`, in cmd/ledgerlog/testdata, is expected to fail.
