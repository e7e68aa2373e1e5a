# `salvage` accepted a directory with no write-ahead log, and `verify` passed one with no log files

**Status: fixed.**

**How it showed.** A copy that lacked `wal/` was salvaged with no warning, without the payments since its checkpoint.

**Cause.** Only the checkpoint's problems were counted. To a starting replica a missing log is merely a short one.

**Fix.** `wal.Report.LacksFiles` is true if the hard state is missing, or if a disk that has had a seat has no log file. `verify` reports that, and `salvage` refuses
unless it is given `--from-checkpoint`. The help of `verify` no longer claims that it checks every byte.

**Test.** `TestADirectoryThatLacksItsLogFailsVerifyAndSalvage` in `cmd/ledgerlog`.

**Cost.** A replica that is killed between discarding its log and making the next file is reported too. The message says so.

**What remains.** A log that lacks only its last files has [a page of its own](operator-salvage-misses-the-newest-log-file.md).
