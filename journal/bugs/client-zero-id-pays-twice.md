# `ledgerlog transfer` took an id of zeros for no id, so repeating the command paid again

**Status: fixed.**

**How it showed.** With `--id 00000000-0000-0000-0000-000000000000`, each run moved the money and exited with 0. `account open` opened a new account each time.

**Cause.** The command replaced a zero id with a new one, and could not tell an id of zeros from an absent flag. No test gave an invalid id on the command line.

**Fix.** The command makes an id only if none was given. Zeros are refused as invalid, with exit code 1.

**Test.** `cmd/ledgerlog/testdata/answers.txtar`. **Cost.** None.
