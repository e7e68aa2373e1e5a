# If the device of one replica's watermark hangs, that replica never starts and logs nothing about it, so the whole cluster stays down after a power cut

**Status: fixed.**

**How it showed.** All five replicas were restarted while any open of one replica's watermark blocked. That replica opened no port, and the cold start
awaited it.

**Cause.** The start read the watermark, and examined its directory, with no time limit. The simulator hangs only jobs, and a start is not a job.

**Fix.** Both steps now have five seconds. A watermark that was not read in time counts as missing, as an unreadable one does, and is written anew
when its device answers. If its directory hangs, the replica keeps no watermark until its next start. Either way the log says so.

**Test.** `TestAReplicaStartsAlthoughItsWatermarkHangs` and `TestAReplicaStartsAlthoughItsWatermarksDirectoryHangs` in `internal/server`.

**Cost.** A device that takes over five seconds leaves the disk unvouched for that start, so it cannot expose an old image then.

**Review.** An independent review saw the test fail without the fix.
