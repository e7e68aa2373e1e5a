# `salvage` accepted a copy that lacked any file of its write-ahead log but the newest

**Status: fixed.**

**How it showed.** An independent check of the operator's tools removed the first or a middle file of a survivor's log. `salvage --accept-data-loss` succeeded without `--from-checkpoint`,
and dropped every later file: in one run, 3 of 31,005 acknowledged operations were left. The plan and `verify` blamed damage or a torn write. Neither said that another copy would save the writes.

**The cause.** The checks knew of [a log with no files](operator-salvage-accepts-missing-log.md) and of [a missing newest file](operator-salvage-misses-the-newest-log-file.md), and the tests removed only those.
Entries past a gap were counted, but not refused, because a power cut can leave a few of them.

**The fix.** The first entry of a write always attaches to the log, so no torn write can strand the first entry of a file. If such an entry is stranded, an earlier file is missing, cut short or corrupt.
`verify` now says so, and `salvage` refuses without `--from-checkpoint`. The rule needs nothing from the control file, so it also holds for a log that an earlier build wrote.
Damage within the newest file can look like a torn write. As before, `verify` fails on the entries past it, and the plan lists them as lost.

**The tests** are `TestADirectoryThatLacksAnOlderLogFileFailsVerifyAndSalvage` in `cmd/ledgerlog`, and `TestInspectNoticesEveryLostFileThatTheLogNeeds` and `TestNoTornWriteLooksLikeALostFile` in `internal/storage/wal`.

**The cost.** Corruption that cuts off a later file needs `--from-checkpoint` too. So may a replica that was killed just after it had copied a checkpoint which contradicts its old log.
