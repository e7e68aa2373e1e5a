# With holds, a rebuild never ends on a link that outruns the log, and status gives a time left

**Status: open.** Found by an independent check of rebuilds. It loses no write, and e27a0155 has it too.

**How it shows.** Three replicas without retention take holds of 16 legs, each posted 4 s later. One replica is wiped, and its `max_rate` is 1.35 or 1.5 times the log's rate. Its bytes left grew for all of the 80 s watched, while `falling_behind` stayed false and status said "1m6s left". Holds of one leg that expire do the same at 1.5. With the same legs as plain transactions, the replica votes again.

**Cause.** The log names a hold's legs once, and segments store them again at the hold's end. So history grows 1.5 to 1.95 times as fast as the log. A copy that follows the latest checkpoint fetches all new records as segments, and `onPlanned` in `internal/rebuild` pins a target from far behind only for kept receipts.

In the simulator, history grows 1.61 times as fast as the log. At 1.35 times the log's rate the copy is still among the segments after 150 s, and its bytes left have grown from 0.3 MB to 0.7 MB. It ends in 34 s at 2.5 times, and in 67 s at 1.36 times with plain transactions.

`FallingBehind`, the time left, `segmentsCanWait` and the floor of the log's rate plus `min_rate` all use `Scheduler.LogRate`, which counts the log's bytes. So a copy that is throttled to that floor should lose ground on any link, once such a log exceeds about 5 MB/s. That case was not run.

**Fix to try.** Pin early whenever plans stop gaining, and not only for receipts. Have donors report the growth of history too, and use the greater rate for the floor and for status. No fix was tried.

**Test.** `TestARebuildEndsAlthoughSegmentsStoreEachHoldTwice`, in `internal/testing/sim`, is expected to fail.

**Cost.** None, since nothing has changed.
