# `salvage` and `verify` accept a copy of a directory whose newest log file is cut short

**Status: partly fixed.**

**How it showed.** It was left over from [the fix for a missing file](operator-salvage-misses-the-newest-log-file.md). A copy that was interrupted within that file looked like a shorter log,
so `salvage` dropped the latest payments without a warning.

**The cause.** The control file named the newest file, but not its size.

**The fix.** The size is stored with the name, and again at each start. Most files have their full size before their first entry, so any cut is noticed.

**The tests** are `TestInspectNoticesThatTheNewestFileIsCutShort` and `TestNoPowerCutDuringOpenLooksLikeAFileCutShort` in `internal/storage/wal`.

**The cost.** One more sync at most starts. The size lies in bytes that were zero. A copy that lacks only the file's unused space is reported too.

**What remains.** A file can also grow with each write, if no prepared file was ready, or if writes are large. A cut in the part that has grown leaves exactly the disk that an earlier power cut would have left.
Only a second sync for every commit could tell the two apart. `TestInspectNoticesThatAGrowingFileIsCutShort` shows that, and is expected to fail. Nor can anything expose a copy
whose control file is older than its missing entries, or one on which a replica has since been started.

**Until then,** salvage the original directory, or compare the sizes of the copy's files with it.

**Review.** An independent review found a false alarm. An earlier build that opened the log and wrote nothing trimmed the file, and left the recorded size as it was. A file that ends exactly with
an entry, in the middle of a block, now counts as trimmed: `TestAFileThatAnEarlierBuildHasTrimmedIsNotCutShort`.
