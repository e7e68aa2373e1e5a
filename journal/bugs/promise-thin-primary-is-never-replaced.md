# A primary whose own links to two followers are thin stays primary, and holds the whole cluster to that rate, although any other member could carry the load

**Status: open.**

**How it showed.** The outside checker's episode `thin-to-two` cuts the primary's links to two followers to 2 Mbit/s. After 30 s, over half of the
writes still fail.

**Cause.** Replication credit holds the log to the pace of the spare, which is behind a thin link. The progress monitor blames the primary's links
only while commits wait for them, and here they do not.

**Fix.** None has been tried yet. Hand over when credit has limited writes for some seconds because of a spare's link, and another member has better
links.

**Test.** `TestAPrimaryWithThinLinksToTwoFollowersIsReplaced` in the simulator, which is expected to fail: `scripts/known-bugs -v
promise-thin-primary-is-never-replaced`.
