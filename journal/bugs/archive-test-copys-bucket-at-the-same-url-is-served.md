# A test copy's bucket that takes the archive's place, at the same URL, is served as the cluster's own

**Status: open.** An independent check of the archive found it.

**How it showed.** A test copy went on in its own copy of the bucket, and the real cluster's history expired. The copy was then put at the real archive's URL. Old reads gave the test copy's payments.
If the copy ended where retained history began, `backup` and `archive verify` passed too. The same bucket at a new URL is refused.

**Cause.** The copy has the same mark, and signatures are checked only when an archive begins. Readers trust all that is within the progress.

**Fix to try.** Check the signatures in every audit, and in readers too, since a failed audit stops no read. No attempt has been made yet.

**Test.** `TestAnotherBranchsCopyOfTheBucketIsRefusedAtTheSameURL` is marked as expected to fail.

**Cost.** None yet.
