# One unreadable descriptor made an idle cluster read later segments again and again

**Status: fixed.** It remained of [the fix that lets backups go on beside such an object](archive-one-unreadable-old-object-stops-all-backups.md).

**How it showed.** The bucket refused the descriptor of the oldest segment that was due to expire. With no new write, each of ten tasks downloaded a sound later segment again. That cost requests and traffic until the object was mended, and lost nothing.

**Cause.** `job.release` read a batch of due segments back, and went on after a failure. The log records only one released position, which cannot pass the unreadable segment, so the other results were dropped.
The task failed, and the primary repeated it after at most 16 intervals. Each task read up to a page of segments, or about twice the bytes of an upload.

**Fix.** A task checks the first due segment alone, and the others only if that check passes. A failure further on releases all that precedes it, so the next task begins with the segment that failed.
Merely starting no more checks after a failure would not do: while one request hangs, the other streams of a backlog read everything else.

**Test.** `TestAnIdleClusterDoesNotRereadTheSegmentsAfterAnUnreadableOne`, in `internal/replica/archiver`.

**Cost.** In a backlog, the first segment of each task is read on one stream instead of beside three others. That was not measured.
