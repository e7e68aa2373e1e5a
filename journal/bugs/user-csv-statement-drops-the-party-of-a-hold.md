# A CSV statement did not say whose hold a capture belongs to

**Status: fixed.** Found by an independent check of the commands.

**How it showed.** Two parties each placed a hold with the id `auth`, and a third posted both. Both rows said `hold=auth, party=3`.

**Cause.** The column `party` is the space of the row's own id. No column had the hold's.

**Fix.** The last column, `hold_party`, has the space of the id in `hold`, also if the operation did not name that space. It is empty for space 0.

`refers_to` still has no party. It is a note that the ledger never resolves, and the operation stores none.

**Tests.** `payments.txtar` in `cmd/ledgerlog`.

**Cost.** One more column.
