# After every replica's link had been slow, writes went on failing for 7 s or more once a quorum of seven was sound again

**Status: fixed.**

**How it showed.** All seven replicas' links were slow, and then four were mended. A write that was sent up to 9.8 s later still failed.

**Cause.** The primary waited 3 s after each failed trial, so each replica that was still slow added that time. And the candidate that passed was often not the one elected,
because the primary resigned before that candidate had the whole log.

**Fix.** A trial on full links now ends with [its pilot](stall-trials-starve-modest-certificates.md), so the pause of 3 s applies to each candidate, and trials are 0.9 s apart.
The primary also [waits for its successor](known-grey-primary-replaced-late.md).

**Test.** `TestAQuorumThatHasRecoveredIsFoundInTime` in the simulator mends each run of four neighbours in turn.

**Cost.** Under a lasting overload of the links there are about three times as many trials, each with an eighth of the bytes. So `ledgerlog_link_trials_failed_total` rises faster.
