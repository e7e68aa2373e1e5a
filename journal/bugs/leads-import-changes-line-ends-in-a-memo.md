# `import` turned CR LF in a memo into LF

**Status: fixed.** Found by a reading of the importer.

**How it showed.** The payment's retry got a conflict, which advises a new id.

**Cause.** `encoding/csv` drops a carriage return before a line feed, even within quotation marks. The importer also trimmed references.

**Fix.** The reader compares a row of several lines with its text in the file, and puts those bytes back. A reference keeps its spaces.

**Test.** `TestAQuotedFieldKeepsItsBytes` in `internal/archive/importer/csvfile`, and `TestFilesAsSpreadsheetsSaveThem`.

**Cost.** None that was measurable. A ledger that is already imported keeps the changed memos.
