# Two short pauses of a replica refused a lone client's batches of old retries

**Status: fixed.** Found by `TestArchiveInADirectory`, which failed on busy machines.

**How it showed.** After a restore, one client resent its payments in batches of 2,000. With six runs on one core, four got "too many retries of old operations await this replica's disk".

**Cause.** A look-up job that overruns a small fraction of a second counts as a stalled disk. The first such pause sent a batch to the log unchecked, which used up the allowance for seconds. The second pause then refused the next batch, although that batch had most of its deadline left.

**Fix.** A request of more than one job keeps its place through a stall, until its deadline. Its quota still bounds the queue, and its progress is cached for the next attempt.

**Test.** `TestBatchesOfOldRetriesOutlastShortPausesOfTheDisk`. Three runs on one core now pass. Six runs on one core, with 18 replicas, got no refusal, but had not ended after 400 s.

**Cost.** On a hung disk, such a batch is refused at its deadline and not at once.
