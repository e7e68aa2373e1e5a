# A swap with its slots the wrong way round says "Done", and advises as if it had been made

**Status: fixed.**

**How it showed.** An independent check gave `member swap 5 2` for `member swap 2 5`. The command exited with 0, and ended with "Done. Keep the data of replica 5 until …". An operator might then stop replica 2, which still votes.

**Cause.** A change that has already been made must succeed, so that a command can be repeated, and a reversed swap looks like one. Only the line "After: the same" showed it.

**Fix.** The last line says that no member or standby has changed. The exit status is still 0, since a repeat and a mistake cannot be told apart.

**Test.** `cmd/ledgerlog/testdata/members.txtar`.

**Cost.** None.
