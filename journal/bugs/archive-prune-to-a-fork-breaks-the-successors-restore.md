# Pruning an earlier log up to a fork broke restores of the later log

**Status: fixed.**

**How it showed.** A log was backed up, restored to a time just before that backup, and pruned up to the same position. A restore of the new log to before its first snapshot was then refused.

**Cause.** The pruning kept the last snapshot at that position. That snapshot was later than the fork, so the new log could not start from it.

**Fix.** A pruning up to a fork's position keeps the last snapshot before the fork, unless the new log has its own at that position.

**Test.** `TestAPruningUpToAForkKeepsWhatTheSuccessorNeeds`, in `internal/replica/archiver`.

**Cost.** Such a pruning keeps one more snapshot.
