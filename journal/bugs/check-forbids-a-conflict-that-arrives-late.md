# The simulator's oracle forbade a conflict that was true when its request began

**Status: fixed.** Found by seed 1000001991. **This change to the oracle has not been reviewed.**

**How it showed.** With `retain_ids` at 0.8 s, an id ran at position 77, was forgotten, and ran at 284 with another body. A slow request with that body then got a conflict at 77.

**Cause.** That request had begun while position 77 was still kept, so its answer is linearizable. The oracle allowed such a late conflict only if the log had given it.

**Fix.** A conflict from a replica's own history is allowed too, if its record was kept when the request began.

**Test.** That seed, in `TestPaymentSeeds`.

**Cost.** None.
