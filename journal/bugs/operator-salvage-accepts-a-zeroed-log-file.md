# `salvage` and `verify` accepted a directory whose newest log file was all zeros

**Status: fixed.**

**How it showed.** An independent check of the commands found it, by damaging each file of a survivor's copy in turn. With the newest file of the write-ahead log zeroed, `verify` passed,
and `salvage` dropped 3,600 and 7,200 acknowledged writes with no warning of damage.

**Cause.** The check asked only that the file which the control file names was present, and [of its recorded size](operator-salvage-accepts-a-log-file-cut-short.md). A zeroed file looked like a spare.
Our tests removed that file and cut it short, but never overwrote it.

**Fix.** That file must also hold an intact entry. Every build that names a file does so only after an entry in that file is synced, so no kill or power cut breaks this rule.
`verify` now reports the loss, and `salvage` refuses unless it is given `--from-checkpoint`.

**Tests.** `TestInspectNoticesThatTheNewestFileIsZeroed` fails without the fix. `TestNoPowerCutLooksLikeAZeroedFile` looks for false alarms.

**Cost.** None in speed, format or protocol.

**What it does not show.** If only the end of the file is zeroed, the directory is the same as it was at an earlier moment. And a build that names no file leaves nothing to check.
