# Verification did not execute inherited history, and read no posting list, gap or end of a batch

**Status: fixed.**

**How it showed.** An independent check compared `archive verify` with the manual, which says that the command reads every object.

**Cause.** Inherited blobs were only hashed, and the other objects were only listed.

**Fix.** One walk goes through the segments and snapshots of the earlier logs, and then the log's own. The command reads the log's gaps and ends of batches, and checks every page of every posting list against its checksum. It does not make the lists again.

**Test.** `TestVerifyExecutesInheritedHistory` and `TestVerifyNamesADamagedGapOrEndOfABatch` in `internal/replica/archiver`, and `TestACheckNamesEveryListWithADamagedOrMissingPart` in `internal/archive/history`.

**Cost.** Verification takes longer.
