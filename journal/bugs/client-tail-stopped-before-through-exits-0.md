# `tail --follow --through N` exits with 0 if it is stopped before N

**Status: open.** Found by an independent check. It loses no write.

**How it shows.** `ledgerlog tail --follow --through 100` is interrupted when the log has one record. It exits with 0 and no message, so a script takes a part of the range for the whole.

**Cause.** `tailVerb.Run` in `cmd/ledgerlog` counts every interruption of `--follow` as success. That is right only if no end was asked for.

**Fix to try.** Count an interruption as success only without `--through` and `--limit`. Otherwise fail, and say which position was not reached. No fix was tried.

**Test.** The script `tail-stopped-early`, in `cmd/ledgerlog/testdata`, is expected to fail.

**Cost.** None, since nothing has changed.
