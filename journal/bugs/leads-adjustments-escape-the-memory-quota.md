# Batches of adjustments took twice the memory quota

**Status: fixed.**

**Found by** an independent check of earlier leads.

**How it showed.** Sixty connections with full batches of wide adjustments took a follower's live heap from 7 MiB to 470 to 560 MiB.

**Cause.** The quota counted no changes, conditions or guarded legs. Counting them left 385 MiB, and a profile showed the larger cause: a request's body grew by copying, so each refused request of 2 MB left several of garbage.

**Fix.** The quota counts every list in an operation. A body is read in chunks, which are freed as they are decoded.

**Test.** `TestEveryListInAnOperationCountsAgainstTheMemoryQuota` covers the counting, and only the script covers the garbage. Its heap now reaches 228 to 236 MiB.
The script passed six runs of seven. In the other, on a busy machine, the heap grew by 345 MiB where the script allows 320. That was not traced.

**Cost.** A full batch of wide adjustments takes 30 MB of the quota.
