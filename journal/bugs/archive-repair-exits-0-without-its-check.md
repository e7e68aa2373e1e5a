# `archive repair` exited with 0 if it could not read the bucket

**Status: fixed.** Found by [an independent check](../checks/check-of-hashes-and-backups.md).

**How it showed.** A gateway answered one of the command's listings with 204. The command printed a notice, skipped its check of older objects, and exited with 0. So a lost manifest went unreported.

**Cause.** Only replicas were meant to need access to the bucket, so any failure to open it passed for a lack of credentials.

**Fix.** The command exits with 2, and says that the backup is complete and the rest unchecked.

**Test.** `cmd/ledgerlog/testdata/archive-repair-unchecked.txtar`.

**Cost.** A script that repairs from a machine without the bucket's credentials now sees a failure.
