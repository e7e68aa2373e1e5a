# A test copy's posting list was merged into a wider list that had the log's own stamp

**Status: fixed.** The bug was found by reading, and then shown in a unit test. It was not shown on real replicas.

**How it showed.** A copy's lists were in the bucket when the log's builder made a wider list. That list had a payment of 777 for one of 5, and a stamp that every reader accepts.

**Cause.** The builder took stored lists as inputs by their ranges alone, and a merge gets the stamp of its last input.

**Fix.** The builder uses a stored list only if its stamp is that of the log's record. Otherwise it makes a narrow list again from the records, or leaves the wider list out. A merge that ends beyond the progress waits.
A list that was merged before this fix is not judged again.

**Test.** `TestNoListOfAnotherHistoryIsMergedIntoOneOfThisHistory` in `internal/archive/history/archived`.

**Cost.** The builder reads one record for each stored list that it uses. That changed 3 of 100 simulated runs. Where a copy's lists are in the bucket, some of the log's own may never be made, so old reads scan there.
