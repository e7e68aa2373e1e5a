# Ctrl-C switched off the checks of `salvage`, and the salvage went ahead

**Status: fixed.**

**How it showed.** Interrupted while it read the directory, `salvage --accept-data-loss` reported every replica as silent, rewrote the directory and exited with 0.

**Cause.** The signal only cancelled the context of the status calls, and their errors counted as "not running".

**Fix.** An interrupt ends the command with nothing changed: while it reads the directory, while it asks the replicas, and in a last check before its first write.
[No error counts as evidence](operator-salvage-takes-denial-for-silence.md) any more. Once it has begun to write, the command finishes, since no replica can start on a half-salvaged directory.

**Test.** `cmd/ledgerlog/testdata/salvage.txtar`.

**Cost.** None.
