# `archive repair` exited with 0 although history was still lost

**Status: fixed.**

**How it showed.** It remained after [the repair began to list losses](archive-repair-hides-lost-history.md). The command printed "STILL LOST", but a script saw only success.

**Cause.** The exit code said only that the retained history had been uploaded again.

**Fix.** The command exits with 2 if it lists any loss. Code 1 would say that nothing was changed.

**Test.** `archive-repair-exit.txtar`, in `cmd/ledgerlog/testdata`. `archive_losses.txtar` had expected 0.

**Cost.** A script that goes on after such a repair must accept code 2.
