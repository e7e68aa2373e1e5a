# Three independent checks of ac8362ae lost no write, and settled the open leads

**Status: current.**

## What ran

| Check | Work | Finds |
|---|---|---|
| A record of clients' calls, against a model | 25 runs, 6.6 million receipts and over 830 faults. They included wrong clocks, `resume`, changes of members on delayed links, damaged primaries, full ext4 disks, and power cuts that drop unsynced data. | 2, both with slow clocks |
| The operator's tools | 39 random runs of 860 steps under load, archives of 21,500 segments, 364 more restores, and most runbooks | 9, mostly where a fork or a lost object meets a restore |
| The clients, and aimed kills | About 600 kills just before a file operation of a checkpoint, an install or a restart. Proxies that cut, delay and repeat. `Stream` from Python. | 9, none of which pays twice |

[The bugs' index](../bugs/README.md#found-in-e27a0155-and-later) has the finds.
Not tested: 100 million accounts, packet loss, `retain-ids` under load, the unit under systemd, and S3 listings of over 20,000 names.

## The leads

Earlier checks had left these suspicions of a loss or a wrong answer.

| Lead | Verdict |
|---|---|
| Retries once got other receipts | Not reproduced in 12 runs in private networks. A port shared with another test fits, but is not proven. |
| A crash just after an install erases the log | Ruled out: 23 aimed kills, with corrupt files, all recovered. |
| An interrupted copy hides UUIDv7 ids | [Already fixed](../bugs/storage-copied-receipts-hide-ids-before-a-bookmark.md). 48 aimed kills showed nothing, but may have missed the state. |
| A restore drill captures a wiped replica | [Fixed](../bugs/core-drill-takes-a-blank-replica-that-it-dials.md), if the replica has its watermark. |
| A hold is both expired and open | Already fixed, as a run behind 22,020 wide holds showed. |
| Skewed clocks get "id expired" | Reproduced, and [open](../bugs/client-slow-clock-makes-expired-ids.md). |
| A kept receipt in place of the archived record | Already fixed: none in 3,700 look-ups. |
| A transfer ignores a wrong log id | Reproduced on the upgraded stream, and [fixed](../bugs/client-upgraded-stream-ignores-the-log-id-header.md). |
| A statement's default start is expired | Already fixed. `tail` had [a relative](../bugs/client-log-read-through-an-expired-position-is-empty.md). |
| A salvage of an uncommitted swap | Three runs kept every payment. |
| Long names become one writer | Already fixed. |

Of the leads to a crash or a stall, four were reproduced: a replaced machine's address, the limit of 30 s on a call, unscrubbed posting lists, and simultaneous `dev wipe`s. The others were already fixed, or were ruled out.

## Observations that break no promise

These had been listed as known issues.

| Observation | Verdict |
|---|---|
| A proxy that repeats requests commits a write that the Go client called refused | Such a proxy must read the requests. TLS rules that out, and the manual forbids a proxy before a plain-text port. The write still runs at most once. |
| Reads call the id of all zeros absent | The answer is true, since no operation or account can have that id. |
| Ten million holds that expired at once took over a minute to free | The manual's "some seconds" was wrong, and now gives the rate. The work of each commit is bounded on purpose. No overdue hold can be posted meanwhile, and a resolve frees its money at once. |
