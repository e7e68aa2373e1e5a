# `import` turned a transaction of one leg into a transfer

**Status: fixed.** Found by a reading of the importer, and shown by an independent check of the operator's tools.

**How it showed.** Its retry as a transaction got a conflict, which advises a new id.

**Cause.** The kind followed from the count of legs, so no file could ask for such a transaction.

**Fix.** A line with a leg's number is part of a transaction. `import --help` says which request each line stands for.

**Test.** `TestAPaymentIsStoredAsTheRequestThatWouldRepeatIt` in `internal/archive/importer`.

**Cost.** A file must leave `leg` empty for a transfer.
