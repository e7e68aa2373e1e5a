# `cut verify` of a forgotten id exits with 3 or 5, and advises on paying again

**Status: open.**

**Found by.** An independent check of the operator's commands at a5bef346.

**How it showed.** A cut's UUIDv7 had expired, and no archive had it. `cut verify` exited with 3, and not 6, and spoke of an unknown outcome. Since f8387a27 a cut keeps its receipt, so that case no longer shows in a new ledger. An id in doubt still gets 5. By reading, a cut that was thinned before version 8 still gets 3.

**Cause.** `verifyCutVerb.fromArchive` returns the look-up's `ErrIDExpired` or `ErrIDInDoubt` as it is.

**Possible fix.** None has been tried. Return `gone` for both errors.

**Test.** `TestAnAuditOfAForgottenIDSaysThatTheCutIsMissing`, in cmd/ledgerlog, is expected to fail. It shows the id in doubt.
