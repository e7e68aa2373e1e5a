# `import` accepted the leg 0 and an id of zeros

**Status: fixed.** Found by a reading of the importer, and shown by an independent check of the operator's tools.

**How it showed.** The legs 0, 1 and 2 became two payments. Two lines with the nil UUID both ran, under made-up ids.

**Cause.** Zero stood for an empty field.

**Fix.** Both are refused.

**Test.** `TestTheFirstBadLineIsNamedAndNothingIsLeft` in `internal/archive/importer`.

**Cost.** None.
