# The curl example failed whenever its first replica was down

**Status: fixed.** Found by an independent check of the examples.

**How it showed.** With four of five replicas ready, the script exited with curl's code 7.

**Cause.** It used only the first address, and `--retry` covers no refused or reset connection.

**Fix.** It tries the addresses in turn, until it has an answer or a final failure. If it gives up, it prints the id.

**Test.** `examples/run` runs it beside a frozen first replica.

**Cost.** None.
