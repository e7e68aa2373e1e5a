# A party's own payment was taken for a retry of the operator's imported one

**Status: fixed.** It was never released.

**Found by** an independent check of [the answer to a party's retry of an imported payment](outside-party-pays-an-imported-payment-again.md), which caused it.

**How it showed.** An import named the operator as the sender of payment 1001. A party then sent its own 1001, with the same body. It got a receipt, and no money moved.

**Cause.** The gateway looked in space 0 in every imported ledger, although only a5bef346's imports leave the sender unknown.

**Fix.** An import that names its senders writes space 0 as an admin, and the gateway looks there only in other imported ledgers.
In a ledger that a5bef346 imported, nothing can tell the two payments apart, and the party's counts as a retry. That is the side on which nobody pays twice.

**Test.** `TestAPartysPaymentRepeatsNoneThatWasImportedAsTheOperators` in `internal/archive/importer`.

**Cost.** None. New imports are spared the second test of the filters.
