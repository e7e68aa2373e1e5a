# After an upgrade or a pruning, a new log could not be restored to before its first snapshot

**Status: fixed.**

**Found by** an independent check of the archive.

**How it showed.** A restore said that positions "were pruned or never archived", although the bucket had a snapshot and every record since.

**Cause.** The search passed over each snapshot after the new log's oldest record, refused those of version 5, and could not tell whether a snapshot at the fork's position preceded the fork. After a pruning, that snapshot may be the only one.

**Fix.** A restore starts from the newest snapshot before the fork, of any version. From version 6 a new log stores the time of its fork. A log begun at version 5 still needs a snapshot before the fork's position.

**Test.** `TestAnUpgradedLogsSuccessorIsRestoredFromTheLastSnapshotBeforeTheFork`, `TestASuccessorOfAPrunedLogIsRestoredBeforeItsFirstSnapshot` and `TestARestoreGivesTheStateAtItsPointInAnyHistory`.

**Cost.** Ten bytes of settings.
