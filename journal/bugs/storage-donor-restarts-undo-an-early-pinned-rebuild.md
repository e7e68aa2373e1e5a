# After its donors restarted, a rebuild that had pinned early ran to its end and then began again

**Status: fixed.** Found by an independent check of [the fix for holds](storage-holds-outrun-a-rebuild.md), which brought it about for that load. It loses no write.

**How it showed.** Three replicas without retention take holds. A wiped replica copies at 2.2 times the log's rate, and each donor restarts once during the pin. The bytes left fell from 2.7 MB to 0.5 MB, and then rose to 4.7 MB.

**Cause.** Only the lease keeps an old checkpoint's balances, and a donor forgets the lease when it restarts. The receiver asked for the balances last, so it learned of the loss at the end. It then dropped the staged log, and fetched that period again as segments.

**The first fix** fetched the balances first. The target was still lost if all the donors restarted before those had arrived, and under retention later too.

**Fix.** A donor records its lease in an empty file, and garbage collection honours that file after a restart. The new process offers the checkpoint to nobody until a receiver names it, and gives it up after 10 s if none does.
So a stale file cannot spread a checkpoint of a lost branch. The special order is gone. See [the decision](../pin-when-following-stalls.md).

**Tests.** `TestAnEarlyPinOutlastsARestartOfEachDonor` and `TestAnEarlyPinOutlastsDonorsThatRestartBeforeTheBalancesArrive` in `internal/testing/sim`,
`TestALeaseOutlastsARestart`, and `TestARestartedDonorOffersItsOldLeaseOnlyToAReceiverThatNamesIt`.

**Cost.** Each donor makes and removes one empty file in a rebuild.
