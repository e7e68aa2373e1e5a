# With holds, a rebuild never ended on a link that outran the log, and status gave a time left

**Status: fixed.** Found by an independent check of rebuilds. It loses no write, and e27a0155 has it too.

**How it showed.** Three replicas without retention take holds of 16 legs, each posted 4 s later. One replica is wiped, and its `max_rate` is 1.35 or 1.5 times the log's rate. Its bytes left grew for all of the 80 s watched, while `falling_behind` stayed false and status said "1m6s left". Holds of one leg that expire do the same at 1.5. With the same legs as plain transactions, the replica votes again.

**Cause, as the code then stood.** The log names a hold's legs once, and segments store them again at the hold's end. So history grows 1.5 to 1.95 times as fast as the log. A copy that follows the latest checkpoint fetches all new records as segments, and `onPlanned` in `internal/replica/rebuild` pins a target from far behind only for kept receipts.

In the simulator, history grows 1.61 times as fast as the log. At 1.35 times the log's rate the copy is still among the segments after 150 s, and its bytes left have grown from 0.3 MB to 0.7 MB. It ends in 34 s at 2.5 times, and in 67 s at 1.36 times with plain transactions.

`FallingBehind`, the time left, `segmentsCanWait` and the floor of the log's rate plus `min_rate` all use `Scheduler.LogRate`, which counts the log's bytes. So a copy that is throttled to that floor should lose ground on any link, once such a log exceeds about 5 MB/s. That case was not run.

**Fix.** The receiver measures how many bytes new checkpoints add for each byte of log, whatever their kind. That factor sets the floor of the rate, the time left and `falling_behind`.
A copy pins early whenever the excess takes over half of its gain, and it can finish the target. Without retention it always can. No message has changed. The simulated copy above ends in 130 s.

**A later fix.** [With retention too](storage-holds-with-retention-outrun-a-rebuild.md), the link still had to outrun the segments. That fix replaced this one's rules, and the floor of the rate is again the log's rate plus `min_rate`.

**Test.** `TestARebuildEndsAlthoughSegmentsStoreEachHoldTwice` in `internal/testing/sim`.

**Cost.** A copy that pins early needs disk space for the log that grows meanwhile.
