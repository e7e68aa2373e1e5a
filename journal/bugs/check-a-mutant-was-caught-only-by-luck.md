# A planted bug survived its 150 seeds, which failed CI

**Status: fixed.** Found by CI, on 69394ab6.

**How it showed.** The mutant `sim-open-hold-runs-again` survived `TestPaymentSeeds`.

**Cause.** Few seeds retry an open hold whose receipt `retain_ids` has dropped. A change of timing moved the first such seed to the 297th. The oracle was not at fault: that of e66f00a6 needs the same seed.

**Fix.** A directed run now makes that retry, and judges the mutant. The oracle reports it as a breach of "exactly once". The other mutants that `TestPaymentSeeds` judges still rest on its 150 seeds.

**Test.** `TestAnOpenHoldAnswersItsRetryAfterItsReceiptIsDropped`.

**Cost.** None.

**A second survivor.** fca73a45 made a bad link count as unproven too, which hid `spares-need-no-links` from `TestStatusReliesOnNoVotersWhoCannotTalk`. That test now also demands that no unproven spare is counted on such a link.
