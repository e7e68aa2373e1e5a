# `init` exited with 3 after it had founded a restored log

**Status: fixed.**

**Found by** an independent check of the operator's tools.

**How it showed.** A restored ledger took 45 s to copy, and had an overdue hold. `init` said "outcome unknown", and a second `init` said that the cluster was already founded. The cluster was sound.

**Cause.** The first attempt timed out during the copy, and its retry found the cluster founded. The client took that for success only if the log had not grown, but the hold's expiry is written at once.

**Fix.** `Init` succeeds if the cluster runs the very log that a replica held before the call, and in which no replica had yet voted.

**Test.** `TestInitRecognisesItsFoundingOfALogThatHasGrownSince`.

**Cost.** None.
