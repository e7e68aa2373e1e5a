# `resume --confirm`, `member add --wait` and `init` exited with 1, "committed nothing", after they had made their change

**Status: fixed.**

**How it showed.** `resume --confirm` ran out of time while a survivor caught up, and the cluster then resumed. An interrupted `member add --wait` left its standby in the cluster.

**Cause.** These commands returned plain errors, and `Client.Resume` and `Client.Init` did not track attempts in doubt.

**Fix.** Both calls return `ErrUnknown` if any attempt may have taken effect, even if a later one is refused. A failed wait after the change exits with 3, and so does a `salvage` that fails after its first write.

**Tests.** `TestAResumeThatHasBegunIsNeverCalledFailed` and `TestAnAdditionWhoseWaitIsInterruptedIsNeverCalledFailed` in `cmd/ledgerlog`; `TestAnInitThatMayStillFinishHasAnUnknownOutcome` in `client`.

**Cost.** `Client.Init` first asks every replica for its status.
