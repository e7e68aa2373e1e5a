# A replica exited if a file of its id index was deleted while it ran

**Status: fixed.**

**How it showed.** The replica went on through its open file. When a compaction or expiry later retired that run, the process exited with "no such file or directory".

**The cause.** The deletion of a retired run took a missing file for a fatal error. So did the renaming of a shortened run, and the writing of a new run if its temporary file or the whole directory was gone.

**The fix.** A file that is gone claims no position, so its deletion or renaming has succeeded. The directory is made again if need be, and a run whose temporary file has vanished is built again.

**The test** is `TestTheIndexOutlivesTheDeletionOfItsFiles` in `internal/storage/idindex`.

**The cost** is none. As before, the next start indexes the deleted runs' segments again.
