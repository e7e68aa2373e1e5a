# The manual's `migrate` named the wrong directory, and the error advised leaving that replica out

**Status: fixed.**

**Found by** an independent check that followed the manual.

**How it showed.** `ledgerlog migrate /var/lib/ledgerlog` said that the data needed no migration, or was lost or damaged. Every release's unit keeps the data in `replica-N` below that directory.

**Cause.** The manual's paths were wrong, and the error did not tell a directory without a ledger from a damaged one.

**Fix.** The manual has the unit's paths, also for the new directory. If a directory has no label but its subdirectories do, the error names those, and does not advise `--without`.

**Test.** The script `migrate`.

**Cost.** None.
