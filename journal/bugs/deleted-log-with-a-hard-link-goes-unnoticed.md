# A replica went on acknowledging after its log's files were renamed, or deleted beside a hard link

**Status: fixed.**

**Found by** an independent check of the core.

**How it showed.** After `cp -al` and the deletion of `wal/*.log`, 73 payments were acknowledged by a quorum that needed that replica. None was lost.

**Cause.** The log noticed only a file whose count of links was zero.

**Fix.** After each sync of entries, and at each periodic check, the file's name must still lead to a file with the same birth time. With the periodic check alone, one payment was still acknowledged.

**Test.** `TestALogWhoseFileIsRenamedWhileOpenIsMissed`.

**Cost.** One `statx` for each write of the log, which took 3 µs and 160 bytes of heap on a busy machine. A file that is replaced by another of the same name is noticed only where
the file system shows birth times. The hard state's file is still checked only by its links and its name.
