# Through fronts, new tails end running tails

**Status: open.**

**Found by** an independent check.

**How it shows.** 750 tails began at each of two fronts that used the same replica. About 400 tails that had already got records were ended with `OVERLOADED`. At the replica itself, only the latest tails are refused, at their start. No record is lost, since a tail can resume.

**Cause.** A direct tail holds one of 1,024 places for its whole life. A relayed tail holds such a place only at its front. At the replica it needs a place anew for each page (`beginPage`), and a refusal ends the stream.

**Possible fix.** Let a front follow the log once for all its idle tails, or repeat a refused page at another replica. No fix has been tried yet.

**Test.** `TestNewTailsEndNoRunningTailAtAnotherFront` in `internal/front` is expected to fail.
