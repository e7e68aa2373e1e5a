# Putting the real bucket back served a test copy's payments to reads in progress

**Status: partly fixed.** It is fixed from cluster version 7. What earlier versions did not store is [a stated limit](../../docs/guarantees.md#earlier-releases-archives). An independent check of [the earlier fix](archive-test-copys-bucket-at-the-same-url-is-served.md) found it.

**How it showed.** A copy's bucket was at the archive's URL, and was rightly refused. Readers retried while the operator put the real bucket back. One or two pages of `ReadLog` had the copy's payments.

**Cause.** The bucket was checked only after a step had read, so a step could read the copy and be confirmed against the real bucket. The copy's objects then stayed in the cache.
Steps also shared unconfirmed objects through that cache, so one step could pass with what a refused step had fetched.

**Fix.** The bucket is checked before a step's first request too. What a step caches is private until the second check has passed.
Distrusting only the steps that follow a failed check was rejected, because the copy may leave before any check has failed.

A copy may also both arrive and leave between the two checks of one step. Its objects are then refused one by one, as in [a mixture of two buckets](archive-test-copys-bucket-at-the-same-url-is-served.md).

Such a copy was still served, and cached, where the log could not judge the signatures of its segments. Now [the table of hashes](../the-log-holds-every-segments-hash.md) judges each segment, whenever the bucket comes or goes.

**Test.** `TestPuttingTheBucketBackConfirmsNoReadOfTheCopy`, `TestNoStepSeesWhatAnotherHasReadFromTheCopy` and `TestACopyThatComesAndGoesWithinOneStepIsNotServed`, in `internal/replica/archiver`.
`TestACopyFromManyElectionsAgoThatComesAndGoesIsNotServed` needs the table.

**Cost.** None for a log that has every hash. Otherwise two more requests for each step that reaches the bucket, or two for each of its first requests if those run side by side. Concurrent steps may fetch the same object. A failed check no longer empties the cache.

**Still open** only for history whose hashes [the log never had](archive-test-copys-bucket-at-the-same-url-is-served.md), which has the marked test.
