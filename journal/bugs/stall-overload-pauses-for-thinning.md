# Under overload, writes paused for up to two seconds while expired history was thinned

**Status: fixed.** Found by [the release's measurements](../figures-of-the-release.md#overload-got-worse).

**How it showed.** In `overload`, with a million accounts and 200 MB retained, no write was answered for 1.5 s on 32 cores, and for 1.7 and 2.3 s on seven.
Counters in each replica showed that execution waited for a thinning during each pause.

**Cause.** A thinning must be done by the checkpoint that ends it, so a fast log keeps step with it. Five things defeated that pacing, or slowed the thinning.

| Cause | Fix |
|---|---|
| Thinning and the id index took alternate steps on one lane. That lane was always busy, and the index had a third to three quarters of its time. | Thinning has a lane of its own. |
| Progress counted only the records that were read. So it stood still while earlier receipts were merged, and while a file was written, and so did execution. | Merging and writing count too. |
| Waiting for the thinning counted as busy time, which brings a checkpoint forward. Every replica then waited at that checkpoint for the rest of the thinning. | Time during a thinning does not count toward a checkpoint, unless that thinning is on schedule and nothing waits for it. |
| With a backlog, the primary asked for the next checkpoint as soon as its own thinning was done. Slower followers would wait there. This one was found by reading. | It leaves each thinning the time that the log allows for it. |
| Posting lists yield to a backlog of execution, but a replica that waited for its thinning seemed to have none. | Such a wait is a backlog. |

No outcome or stored byte changes, so the fix applies at version 5 too.

| The longest gap under overload, ms | Before | After |
|---|---|---|
| Seven cores | 1,674; 2,337 | 147 |
| 32 cores, three settings of the scenario | 141; 154; 1,528 | 97; 82; 157 |
| 32 cores, ten million accounts, against e27a0155 | 1,054; 706; 1,430 | 54; 511; 98 |

Only the last row had the fourth fix. Its gap of 511 ms came on a busy host, and was not traced. [Goodput is still too low.](stall-overload-commits-under-four-fifths.md)

**Tests.** Each fails without its row's fix: `TestAThinningDoesNotWaitForTheIndex`, `TestAFastLogWaitsForAMergeOfKeptReceiptsALittleAtATime`,
`TestBusyTimeDuringAnUrgentThinningBringsNoCheckpointForward`, `TestABacklogLeavesFollowersTheirTimeForAThinning` and `TestEntriesThatWaitForMaintenanceAreABacklog`.

**Cost.** One more background job can run at a time. A checkpoint that slow execution brings forward comes later, by the length of a thinning; bookmarks are as frequent as before.
After retention is lowered, the first space can be freed up to 16 s later, unless writes are being refused for lack of it. The metrics of background I/O have a new class, `thinning`.
