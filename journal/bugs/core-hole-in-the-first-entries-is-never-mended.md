# A log that was damaged in its first two entries was not mended, although its end was intact

**Status: fixed.**

**Found by** an independent check of [mending](core-three-corrupt-logs-stall-a-cold-start.md).

**How it showed.** Before the first checkpoint, all five replicas were killed, and one bit of entry 1 was flipped in three logs. The cluster did not restart. No write was lost.

**Cause.** What was left had no committed founding, so the replica did not know of which log it needed a copy.

**Fix.** Such a replica takes the log's id from its watermark. The other rules of mending are unchanged. Without a watermark it still waits.

**Test.** `TestAColdStartMendsLogsThatHaveLostTheirFounding` in the simulator.

**Cost.** None.
