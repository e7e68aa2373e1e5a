# After a failover, waiting reads filled a thin link and kept writes stopped

**Status: fixed.** Found by the simulator. 862f73da has the bug too.

**How it showed.** Two followers of five had links of 64 KiB/s, heartbeats were 25 ms apart, and status allowed one failure. The primary failed. Three primaries in turn lost their quorum, and no write was answered for 5 s.

**Cause.** A read ends only once entries commit. While a read waited, its replica asked every voter for its head again at each heartbeat, however late the replies were.
One thin link was offered 330 of those requests and replies a second, and under 50 `Prepare`s. Urgent messages have connections of their own, so the entries got almost none of the link.
So the reads kept waiting, and kept asking. [Polls once did the same](known-election-polls-flood-a-thin-link.md).

**Fix.** A request to a voter is repeated no sooner than the worst recent round trip of beacons to that voter, and no later than an election timeout (`askingInterval` in `internal/consensus/vsr/read.go`).
New reads wait likewise once no read has ended for half an election timeout. A change of view asks at once. No message changes.

The table gives the seconds for which writes stop after the primary fails, with default timeouts, two thin links, and a read waiting at every replica. Each figure is one simulated run.

| Rule | 15 KiB/s | 16 | 17 | 18 | 20 |
|---|---|---|---|---|---|
| 862f73da | 17.7 | 18.7 | 12.6 | 4.0 | 1.6 |
| Just before the fix | over 30 | over 30 | 15.9 | 13.2 | 1.3 |
| Space all requests after half an election timeout | 5.9 | 10.3 | 3.3 | 2.5 | 1.3 |
| That, and space repeats from the first (kept) | 8.8 | 5.2 | 3.1 | 2.5 | 1.4 |

Spacing all requests after one heartbeat gave 3.6 s at 16 KiB/s. It was not kept, because it would delay a second read on any sound link whose round trip exceeds a heartbeat.
The thinnest links still take over 5 s, since [heartbeats and beacons nearly fill them](known-election-polls-flood-a-thin-link.md).

**Test.** `TestWaitingReadsDoNotFillAThinLink`. The seed that found the bug was also run with the rule switched on only at the failure, so that nothing was redrawn. Writes then stopped for under 3 s with each of the two rules that were not kept.

**Cost.** If a peer has lately been slow to answer, a read whose request to that peer is lost can take up to an election timeout longer.
