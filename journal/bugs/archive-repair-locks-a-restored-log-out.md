# After `archive repair`, a restored log refused its own sound archive

**Status: fixed.** Found by an independent check of the fixes to the archive, one of which had caused it.

**How it showed.** The earlier log lost the descriptor of the restore's last whole segment, of which the new log had its own copy. After `archive repair`, all backups and old reads stopped, and blamed another branch.

**Cause.** A repair judged the predecessors again, although the origin already recorded the judgement, and would not be rewritten.

**Fix.** The predecessors are judged only when an origin is to be written.

**Test.** `TestARepairDoesNotJudgeARestoredLogsPredecessorAgain`.

**Cost.** None.
