# As the disks filled, the retry of a paid transfer got `NO_SPACE`

**Status: fixed.**

**How it showed.** An independent check of the clients kept retrying one paid transfer. For about 0.1 s at each filling of the disks, the retries were refused. The Go client then says "not committed". e27a0155 does the same.

**Cause.** Only a replica that already knew of the shortage looked the ids up. Any other passed on the primary's refusal.

**Fix.** A write that the primary refuses for space is looked up too.

**Test.** `TestNoRetryIsRefusedForSpaceAsTheDisksFill`.

**Cost.** One more closure for each request.
