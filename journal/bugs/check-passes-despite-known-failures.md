# The promise check could exit with 0 although a case was known to fail, and a replica's crash broke no promise

**Status: fixed.**

**How it showed.** `scripts/promise-check --quick` exited with 0, and printed "not checked here" for `no-collapse` and `fairness`, whose scenarios were known to fail.
A replica that panicked made its run inconclusive.

**Cause.** The failing cases lacked the key `open`. Even with it, a case that `--quick` or `--only` left out earned only a note under the table. No promise covered a crash.

**Fix.** A case that is marked `open` makes its promise `BROKEN, open` whether it is run or not, and the check exits with 1. The cases that were known to fail got the mark,
which the change that mends each must remove. An unexpected exit breaks the new promise `stays-up`, also if the run left no report.
The black box now also notices a replica that panics while it stops.

**Tests.** `TestACaseThatIsKnownToFailCountsEvenIfItIsNotRun` and `TestAnUnexpectedExitBreaksAPromise`.

**Cost.** The check cannot pass while any case is marked.
