# A restore undid a recent `upgrade finalize`, and a forgotten id then paid twice

**Status: fixed.**

**Found by** an independent check of the operator's tools.

**How it showed.** A ledger finalised version 7, archived 16,000 more records, and was restored to just before the finalising. It came back at version 6, and ran a forgotten id again.

**Cause.** A restore took the present version from the newest snapshot or access descriptor. An upgrade brought neither, so [the earlier fix](archive-restore-undoes-the-refusal-of-forgotten-ids.md) worked only after the next hourly snapshot.

**Fix.** A change of the cluster version counts as a change of the roster: it gets an access descriptor and a snapshot, also on a quiet log. For archives that earlier releases wrote, a restore also takes the highest version in the segments after the newest snapshot.

**Test.** `TestARestoreKeepsAnUpgradeThatNoBackupHasFollowed`. `TestAnIDThatExpiredBetweenSnapshotsStaysExpired` now deletes the upgrade's snapshot, so that its restore still redoes across the upgrade. The script that found the bug now goes from version 7 to 8, and its restored log has version 8.

**Cost.** One snapshot for each upgrade. A plan reads the descriptors since the newest snapshot, which are at most an hour's. An upgrade in the last minute before every replica is lost is not archived yet, like the writes of that minute.
