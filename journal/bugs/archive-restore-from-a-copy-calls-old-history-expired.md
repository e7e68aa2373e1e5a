# After a restore from a copy of the bucket, its old history read as expired

**Status: fixed.**

**Found by** an independent check of the archive.

**How it showed.** The cluster and its bucket were lost, and an empty bucket was made at the old URL. After a restore from a copy, `backup` and `archive verify` passed, and statements said that old history had expired.

**Cause.** The new log kept the URL that its snapshot stored, but reads its older history from its own bucket. For the same reason, a drill from a copy wrote into the real bucket.

**Fix.** The new log is archived at `--from`, and the plan says so if that is not the stored URL. If the replicas cannot reach that URL, `backup` and status say so. A flag that makes the operator choose was rejected, since one answer would always lose the history.

**Test.** `TestTheBucketOfEveryReleaseRestores` restores from a copy, and reads expired history through the new cluster.

**Cost.** If the replicas reach the bucket by another URL than the command did, the operator must run `set archive`.
