# `archive repair` exits with 0 although history is still lost

**Status: open.**

**How it showed.** It remained after [the repair began to list losses](archive-repair-hides-lost-history.md). The command prints "STILL LOST", but a script sees only success.

**Cause.** The exit code says only that the retained history has been uploaded again.

**Fix to try.** Fail if any loss is listed. `archive_losses.txtar` expects 0, and must change too. Until then, run `archive verify` after a repair.

**Test.** `archive-repair-exit.txtar`, in `cmd/ledgerlog/testdata`, is marked as expected to fail.

**Cost.** None yet.
