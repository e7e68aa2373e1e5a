# Writes that are slowed for a copy can fall below an eighth if the load rises

**Status: open.** It was found by an independent check of [the rules for pinning](../pin-when-following-stalls.md). It loses no write.

**How it shows.** Beside tight donors, captures are slowed to 0.03 MiB/s of log. They end, and 5,000 plain transfers a second begin. For 46 s, only 321 a second are served, and status overstates the time left.

**Cause.** The receiver does not measure the log's free rate while writes are slowed, so the floor is an eighth of the earlier load. The growth of history is measured again only at a checkpoint, which the slowing puts off.

**Possible fix.** Enforce the floor at the primary, from what is offered, or lift the limit for one period now and then. Neither has been tried. More space on the donors ends the slowing.

**Test.** `TestSlowedWritesKeepAnEighthOfALoadThatRises` in `internal/testing/sim` is expected to fail.
