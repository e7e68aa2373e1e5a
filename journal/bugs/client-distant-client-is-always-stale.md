# With a duplicate window of a few seconds, a sound cluster refuses every new write of a distant Go client

**Status: open.**

**How it showed.** [A review](../checks/code-reviews.md) had predicted it, and an independent check ran it on three real processes, with a `retain_age` of 1 s and 3,000 transfers a second.
With a round trip of 100 ms, one of three new transfers was refused as `STALE`. With 200 ms it was two of three, and with 300 or 600 ms all three. Nothing was committed twice.

**The cause.** The Go client names a horizon from before its call began, and the request must reach the log before that horizon expires. The time that it has is the grace period,
which is an eighth of the window (`actualRetention` in `internal/statemachine/horizon.go`). The cluster file accepts a window of 1 s, whose grace is 125 ms. A small `retain_size` under a high load does the same.

**The fix.** None has been tried. The refusal itself is right, since the request may be a retry whose id has just expired. The grace could have a lower limit of some seconds, which needs a new cluster version.

**The test,** expected to fail, is `TestADistantClientCommitsDespiteAShortDuplicateWindow` in `internal/testing/endtoend`.
