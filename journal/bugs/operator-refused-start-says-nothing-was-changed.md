# A refused start wrote a missing label again, and then said that nothing was changed

**Status: fixed.** Found by an independent check of the core.

**How it showed.** A replica was started on a directory of another log that lacked `LABEL`. It wrote that file, refused the directory, and said "nothing was changed". No other file differed.

**Cause.** The label is repaired when the directory is locked, before the log is read.

**Fix.** The message says that the directory's data was not changed. The label is still repaired. It holds no data, and is copied from `LABEL.copy`. If both copies are lost, the new label names the cluster and slot of the refused start.

**Test.** `TestARefusalClaimsNoMoreThanThatTheDataIsUnchanged` in `internal/server/node`, which also checks that no other file changes.

**Cost.** None.
