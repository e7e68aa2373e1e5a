# After its donors restarted, a rebuild that had pinned early ran to its end and then began again

**Status: partly fixed.** Found by an independent check of [the fix for holds](storage-holds-outrun-a-rebuild.md), which brought it about for that load. It loses no write.

**How it showed.** Three replicas without retention take holds. A wiped replica copies at 2.2 times the log's rate, and each donor restarts once during the pin. The bytes left fell from 2.7 MB to 0.5 MB, and then rose to 4.7 MB.

**Cause.** Only the lease keeps an old checkpoint's balances, and a donor forgets the lease when it restarts. The receiver asked for the balances last, so it learned of the loss at the end. It then dropped the staged log, and fetched that period again as segments.

**Fix.** After an early pin the copy fetches the balances first, unless the missing segments would expire meanwhile. Later checkpoints keep the segments, so without retention the copy needs no lease from then on.

**What remains.** The target is still lost if all the donors restart before the balances have arrived. By reading, under retention it can be lost later too: the balances may have to go last, and only the lease keeps files of kept receipts that have since been merged. No test shows the cases with retention.

**Test.** `TestAnEarlyPinOutlastsARestartOfEachDonor`, in `internal/testing/sim`. The case on real processes was not run again.
`TestAnEarlyPinOutlastsDonorsThatRestartBeforeTheBalancesArrive` is expected to fail. `TestAnEarlyPinOutlastsBalancesThatArriveLate` is the same run without the restarts, and passes.

**Cost.** None was measured. The same blobs come in another order.
