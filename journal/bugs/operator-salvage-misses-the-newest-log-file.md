# `salvage` and `verify` accepted a directory that lacked only the newest file of its write-ahead log

**Status: fixed.**

**How it showed.** It was found by reading. With that file deleted, `verify` passed, and `salvage` dropped the latest payments without a warning.

**The cause.** A missing file was noticed only by the entries after it. Nothing recorded where the log ended.

**The fix.** The control file names the newest file that holds entries. The number is stored after that file's first entries are synced, and before they are acknowledged, so a power cut
can't look like a missing file. `verify` reports the loss, and `salvage` refuses unless it is given `--from-checkpoint`.

**The tests** are `TestADirectoryThatLacksOnlyItsNewestLogFileFailsVerifyAndSalvage`, `TestInspectNoticesThatOnlyTheNewestFileIsMissing` and `TestNoPowerCutLooksLikeAMissingFile`.

**The cost.** One more sync on the path of a commit for each new file, which by default is once in 32 MiB. The number lies in bytes of the control file that were zero, so older builds still read the file.

A newest file that is present but cut short has [a page of its own](operator-salvage-accepts-a-log-file-cut-short.md).
