# The simulator's check of checkpoints did not know that a copy can release expired segments

**Status: fixed.**

**How it showed.** One seed in about 30,000 broke P1: a replica's new checkpoint "would not survive a power cut", because a blob was missing.

**Cause.** The check was wrong. A rebuild deletes the segments that a peer's checkpoint no longer holds, once a quorum has that checkpoint. If the log then overtakes the copy, the replica's own
checkpoints list segments that are gone, and it repairs them or copies again. The check allowed for that among retained segments. Since version 5 a checkpoint also lists segments that
have expired but await thinning, and files of kept receipts that a peer may have merged. The missing blob was such a segment.

**Fix.** The check allows for those too, on a stricter condition than for retained segments: the process must have marked the blob as damaged. So a file that garbage collection loses unawares is still a violation.

**Test.** `TestExpiredSegmentsThatAnAbandonedCopyReleasedAreMissedAndRunNoIDAgain` shows that both kinds await repair, also after a restart, and that a retry waits meanwhile.
With the new check, the seed ran on at its own commit and kept every promise, which includes a final verification of every disk that allows no missing file.

**Cost.** None to the system.
