# Numbers with leading zeros were read as octal, and `tail` passed over a short range

**Status: fixed.** Found by an independent check of the commands.

**How it showed.** `tail --from 00000010 --through 00000020` printed positions 8 to 16, and `--if-version 010` meant 8. `tail --through N` exited with 0 if the log ended before N, and `--through 0` printed the whole log.

**Cause.** The flag parser guesses an integer's base. `tail` took the end of the log for the end of its range.

**Fix.** One decimal decoder serves every integer flag and argument. `tail` prints what exists, and exits with 1 if that is less than was asked for.

**Test.** `cmd/ledgerlog/testdata/typed.txtar`.

**Cost.** Hexadecimal numbers, and a `--through` beyond the log's end, are errors.
