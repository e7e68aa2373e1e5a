# One unreadable descriptor makes an idle cluster read later segments again and again

**Status: open.** It remains of [the fix that lets backups go on beside such an object](archive-one-unreadable-old-object-stops-all-backups.md).

**How it shows.** The bucket refuses the descriptor of the oldest segment that is due to expire. With no new write, each of ten tasks downloaded a sound later segment again. That costs requests and traffic until the object is mended, and loses nothing.

**Cause.** `job.release` reads a batch of due segments back, and goes on after a failure. The log records only one released position, which cannot pass the unreadable segment, so the other results are dropped.
The task fails, and the primary repeats it after at most 16 intervals. Each task reads up to a page of segments, or about twice the bytes of an upload.

**Fix to try.** Start no more checks once one has failed. Nothing has been built.

**Test.** `TestAnIdleClusterDoesNotRereadTheSegmentsAfterAnUnreadableOne`, in `internal/replica/archiver`, is expected to fail.
