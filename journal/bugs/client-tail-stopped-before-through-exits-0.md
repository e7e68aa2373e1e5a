# `tail --follow --through N` exited with 0 if it was stopped before N

**Status: fixed.** Found by an independent check.

**How it showed.** `ledgerlog tail --follow --through 100` was interrupted when the log had one record. It exited with 0 and no message, so a script took a part of the range for the whole.
`member list --tables` likewise exited with 0 if its output could not be written.

**Cause.** `tail` counted every interruption of `--follow` as success. That is right only if no end was asked for. `member list` dropped the error.

**Fix.** With `--through` or `--limit`, an interruption fails, and says what was not reached. `member list` returns the error.

**Test.** The script `tail-stopped-early`, in `cmd/ledgerlog/testdata`.

**Cost.** None.
