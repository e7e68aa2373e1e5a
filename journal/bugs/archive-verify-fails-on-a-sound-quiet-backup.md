# Verification reported a missing object in the sound archive of a log that retained nothing

**Status: fixed.**

**How it showed.** An independent check of the archive let all history expire, and then set an archive and backed up. `archive verify` named a descriptor that had never existed.

**Cause.** A gap was written only before a batch's first segment, and this batch had only a snapshot.

**Fix.** Such a batch writes the gap up to its snapshot, and moves the log's progress there. An archive that an earlier build left without its gap gets the gap with the next backup.

**Test.** `TestANewArchiveOfALogThatRetainsNothingIsSound` in `internal/replica/archiver`.

**Cost.** None.
