# Six mechanisms of flow control replace the controllers that were added one failure at a time

**Status: partly superseded.** [One window](one-window.md) and [hedging](hedge-and-follow-the-winner.md) have since replaced some of the mechanisms that were kept.

An independent review of cf594d3 counted 58 controllers, heuristics and limits. Most had been added for one failing run, and several existed to correct
another. We wrote [the design](../docs/flow-control.md) first, as six known techniques with one owner for each decision, and then went through the list.

Of the 58, 33 are kept, 17 are merged into another mechanism, and 8 are deleted. That is less simplification than we hoped for. Most of what is
kept is a bound on memory, a part of the client's failover, or a part of storage, and has a test that fails without it. The work also added mechanisms:
trials of a link, the pacing of refusals, fair shares across gateways, and striping over several sockets.

| | Mechanism | Verdict | Why |
|---|---|---|---|
| 1 | Adaptive batching in the client | kept, as one function (`clientflow.ShouldSend`) | It has no state of its own any more. It keeps the one useful rule of row 2: a small batch waits while responses are late. Without that rule, 100 clients on a starved replica lost 350 to 450 of 7,500 calls. |
| 2 | The client's backlog estimate and deadline mode | deleted; merged into the server's deadlines | The replica refuses by deadline, for every client. The client keeps each connection's base and latest latency, to tell a busy replica from a dead one. |
| 3 | The client's AIMD concurrency limit | kept | It is the client's one adaptive limit. The simulator now runs it against real gateways. |
| 4 | The client's retry budget | kept | It is gRPC's retry throttling, and has tests. |
| 5 | Partial refusal in the client | deleted | See row 24. |
| 6 | The spare connection, and fast failover | kept | Unchanged, but a process no longer bounds its spares. |
| 7 | The client's failure detector and probe | kept | Its timeouts now grow by the connection's own queueing delay. A refusal with `try_another` uses its existing path for a failed request. |
| 8 | Staggered dials | kept | Simpler, since it no longer consults a dial queue. |
| 9 | Ranking by round trip, and ejection | kept | Unchanged. |
| 10 | Adaptive dial limits | deleted from the client | Only thousands of clients in one process need them. The load generator has one fixed limit, behind `Options.Dial`. |
| 11 | The client's process-wide state, and its limit on starting writers | deleted | The same reason. The library has no mutable global now. |
| 12 | The connection quota | merged into `flow.FairQuota` | The quota counts, and names the largest tenant. The lists of connections to evict from stay in `api`. |
| 13 | The memory quota | merged into `flow.FairQuota` | Likewise. The choice of a connection within the largest tenant, by bytes times age, stays in `api`. |
| 14 | The quota of log readers | merged into `flow.FairQuota` | Max-min fairness replaces the extra 1,024 places for small tenants. Readers' processor time, which had no bound, is now about a quarter of the processors, by round robin among tenants. |
| 15 | A session's window, and the eviction of slow readers | kept | It bounds one connection, and is not about sharing. |
| 16 | The semaphore around clients' system calls | deleted | It stalled clients behind descheduled holders. [A poller](idle-connections-have-no-goroutine.md) now bounds the runnable connections. |
| 17 | The semaphores for handshakes and large messages | kept | They bound processors and memory against abuse, and take no part in flow control. |
| 18 | The pool of writers | merged into the poller's pool | One pool of goroutines now does all reading and writing. |
| 19 | Early refusal, and the bound on the loop's backlog | early refusal merged into the gateway; the bound kept | Early refusal is now by certificate, and the simulator runs it. The bound protects memory if the loop stops, and its refusals are counted. |
| 20 | The cap on GOMAXPROCS, and the garbage collector's tuner | kept | Not examined. Neither takes part in flow control. |
| 21 | Admission control | kept, and simplified | One estimate of the cluster's throughput replaces a gateway's own share and even share, and one burst allowance replaces one for each gateway. `flow.Shares` divides the limit. The corrections of the baseline stay, since each has a test that fails without it. |
| 22 | Bounds on the primary's queue | kept; the lifetime merged into deadlines | One rule refuses a batch that has waited too long or would be late. |
| 23 | The duplicate pre-check, and its two limiters | kept; its queue merged into `flow.FairQuota` | Its two bounds became one limit, which certificates share. Old retries that wait there no longer count against new transfers. |
| 24 | Partial refusal in the gateway | deleted | No gain in commits was ever shown, and it served only our own client. Certificates are now isolated without it. It was not measured again: a client's own new transfers can be refused along with its old retries. |
| 25 | Spacing of batches | kept | Unchanged. |
| 26 | The primary's window on its own execution | merged into replication credit (`flow.Credit`) | It is one of the three terms of `Room`. It now shrinks while any entry is pending, because a slow quorum otherwise left seconds of late work in the pipeline. |
| 27 | Catch-up throttle for a returning replica | merged into replication credit | One formula without a jump replaces the duty cycle, its budget, its ratios and its test for starved processors. `TestAReplicaRegainsItsVoteWhileExecutionIsSaturated`; a sweep from 10% to 150% of the primary's capacity in package flow. |
| 28 | Follower lag bound | merged into replication credit, as `max_follower_lag` | It oscillated between 0 and 120%, and gave up below a third. Over slow links the rate is now within 2% of the spare's pace, and a failure stops writes for 1.8 to 3.6 s, not over 90 s. |
| 29 | Duty cycles for look-ups and the scrubber | merged into the background I/O budget (`flow.IOBudget`) | They are two classes of one hierarchical token bucket, with assured shares and metrics. Its tests sweep the length of a job, and show that no class starves. |
| 30 | Maintenance in turns by the time of day | merged into the background I/O budget | Turns are a property of the classes flush and compaction, with unchanged constants. They took a fifth off a log write's p99 on one shared disk (journal/staggered-maintenance.md). They have not been measured on separate machines. |
| 31 | Bookmarks and early checkpoints by busy time | kept | It bounds a restart's replay, and is not flow control. It shares the credit's sample of busy time. `TestARestartExecutesLittleHoweverSlowExecutionWas`. |
| 32 | Slow-disk detector, and slow-link detector | merged (into the progress monitor) | The disk check shares the monitor's stopwatch and verdict, and compares with the waits that peers report. `slow-follower` meets its targets. A link that is merely distant is `Monitor.Distant`, which shares its rule with placement; a thin link is the monitor's `links` or `gateway` fault. |
| 33 | Adaptive election timeout | kept | It adapts to measured jitter, as TCP's timeout does, and the script `starved-primary` needs it. It now grows by at most 0.8 s, so that `election = "1.5s"` still fails over within 5 s. |
| 34 | Leader placement | merged (into the progress monitor) | It is one of four reasons to hand over, through the same trial. It skips a replica with a fault (`TestTheNearestReplicaLeadsAgainOnlyOnceItsFaultHasEnded`), and no longer depends on the election timeout. |
| 35 | Handover when execution is stuck | merged (into the progress monitor) | The check of busy time covers slow execution as well as stuck execution (script `all-stuck`). The protocol's own handover for a lagging disk went the same way: it made 9 changes of view in one run of `slow-disks` on a busy machine, against 0. |
| 36 | Catch-up barrier after a pause | kept | It keeps old retries out of the log, and judges nobody's speed. `TestAReplicaThatWasLongFrozenServesOnlyOnceItHasCaughtUp` needs it. |
| 37 | Out-of-band keepalives and results | kept | Without them, a backlog on sound but thin links deposes each primary in turn (`thin-links`). They no longer shield a grey primary, which the monitor replaces in about 2 s. `Resign` now travels with them. |
| 38 | Per-follower flight window | kept, and mended | A non-voter's quarter could not carry the load at 100 ms. Its window now adds the log's growth in a round trip, up to a voter's. `TestADistantReplicaRegainsItsVote`, `far-seat`. |
| 39 | Delay-based rate controller for each donor | kept: it is mechanism 6 | It lost its yielding mode, and now counts polls that waited for one retransmission as one sample. In the model, at 80 ms and 1% loss, the link's use rose from 22% to 90%. |
| 40 | Request window and delivery meter | kept | It lost its "slow donor" timer. It gained TCP's slow start, because three donors' full windows flooded a thin link, and its bound rose to 16 MiB for long links. |
| 41 | Commit-latency guard | merged into the one back-off input | The detector stays, since round trips don't show a busy disk. It no longer marks a donor busy or changes its rank. `ledgerlog_rebuild_backing_off` shows it. |
| 42 | A donor's disk limit | kept; a donor's reads are now charged to the budget | It was added for a disk with capped throughput, which saves its allowance while a reader pauses. So a share of time can't replace a limit on bytes. This is an argument, not a measurement (journal/background-io-budget.md). |
| 43 | Receiver's backlog of writes and indexing | merged into the one back-off input | The bound rose from 16 to 64 MiB: the old one was 13 ms of a fast copy, and its signal was on at nine ticks in ten. |
| 44 | Near donor first, with far donors yielding and waiting | merged into fixed weights (times 2) | In the model the link's use (97%) and queue (0.8 ms at p99) are unchanged. A near donor supplies 50% of a copy, not 97%. |
| 45 | Levelling of rates by jitter | deleted | Weighted growth holds a busy donor to 46% of the work among three, where levelling held it under 30% and nothing let it take 75%. |
| 46 | Donor outside the quorum first | merged into fixed weights (times 8) | It supplies 72% in the model, against 79% before. |
| 47 | Minimum rate, and its correction for the catch-up throttle | the minimum is kept, and the correction deleted | The minimum is what makes a copy end. The correction served only the old catch-up throttle. |
| 48 | Fall back on the primary | kept | Without it, very slow followers make a copy endless (`TestThePrimaryHelpsVerySlowFollowersInAnIdleCluster`). |
| 49 | Ask for a checkpoint near the end of a copy | kept | It shortens the log that the receiver must execute, and frees a blocked replica. Unchanged. |
| 50 | Adaptive compression, and sizing of log ranges | kept | Ranges are now stolen only by a donor that would be idle: duplicates fell from a median of 7% to 1.3% over 60 seeds. |
| 51 | Socket pacer | kept | It now paces a striped connection as a whole. BBR can send only what the pacer has released, and BBR's pauses cost 3 points of the link in the model. |
| 52 | Write stall, with extra room during a checkpoint | kept | It is the backpressure that bounds memory when flushes fall behind, and the reason why the budget never has to delay a flush. |
| 53 | Bookmarks | kept | They shorten a restart (5.4 s to 2.8, journal/bookmarks-shorten-replay.md), limit no rate, and cost nothing that grows with the number of segments. |
| 54 | Prefetch of a search before execution; the sampled guess for a resent batch | kept, unchanged | At 34 billion random ids a new id still costs 0.25 to 1.1 disk reads ([by a model](a-short-manual.md#a-scale-model-of-the-id-index)), which must stay off the serial path of execution. The guess saves two reads for each id of a resent batch, whatever the index's design. Not measured again. |
| 55 | Pacing and policy of the index's compactions | policy replaced; pacer kept and simplified | The sliding urgency and the credit for false positives are deleted. The pacer is one budget of 232 bytes for each id, which now fixes the write amplification. When a step may run is left to the background I/O budget. The policy gained splits and full compactions: 4.1 reads became 0.25, and 11.7 became 1.1 (journal/partitioned-id-index.md). |
| 56 | The allotment of memory to Bloom filters | kept, with fewer constants | Filters are ranked by bytes for each read saved (Monkey), from the measured share of lookups. Two penalties, the optional filters and five fractions for shared filters are deleted. |
| 57 | Shared Bloom filters, their files, jobs and interleaving | mostly deleted (570 lines to 100) | One unsaved filter remains, over the runs since the last split. With none, a random id took 800 ns against 440. With it, 510 against 500 at 17 million ids, and 960 against 900 at 230 million. |
| 58 | Paced deletion | kept | It works below the file system's interface, on files without names, where the loop's budget can't reach. Its benefit is still unproved: it may go if separate machines show no loss without it. |
