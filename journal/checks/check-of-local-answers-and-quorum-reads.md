# A check of followers that answer, quorum reads, the new threads and the faster rebuild

**Status: current.**

An independent check tried to make real processes lose a write or answer wrongly through what is new since d13fc58e. Its author wrote none of the replicas' code.
**It found no loss and no wrong answer.** It found one false alarm in the outside checker, which is mended.

Each run used a recent commit of main, from 13405172 to 660b1c95, so only one run saw the last of those. All runs shared two cores of a busy machine.

## The promises, and how each was checked

The check had a recorder, proxies and a model of its own, which are not in the repository. It ran five members and two standbys, with 0, 2 or 8 ms between sites.
Clients called every replica through the Go client, gRPC, gRPC-Web, and JSON on HTTP/1.1 and HTTP/2. Most receipts for new writes were followed at once by two reads, often at the primary.
In the later runs, some connections split their writes, read slowly, and broke in the middle of a call.

| Promise | Rule |
|---|---|
| P1 | Every receipt, and every record from a look-up, is in the final log with the same position, time and outcome. |
| P2, one order | The seven final logs and a tail that moves between replicas are equal. With retention, only the logs' ends are compared. Outcomes and balances match a replay. |
| P2, reads | No write, balance, look-up or page falls before a position that any client knew when the call began. No id is absent at or after its position. `after` with a known position is never refused. |
| Exactly once | No id is in the log twice, is new twice, or has two answers. A write whose attempts were all refused is not in the log. |
| P3, P4 | Nothing new is answered where only standbys, blank disks or old images could complete a quorum. |
| P5 | After healing, writes resume within 10 s, and every replica has its seat within 60 s. Writes go on beside two hung disks. |

## What ran

| Episodes | Fault |
|---|---|
| 46 | Acknowledgements reach the primary 40 to 160 ms late, and only three replicas get its entries. When a follower answers, that follower and the primary are killed, and usually lose their disks. The third holder may then be killed or cut off. |
| 20 | The primary stops hearing anyone at a follower's answer. |
| 18 | Readers lag up to 300 ms behind the quorum, and then the primary dies. |
| 32 | The primary and a follower are cut off with uncommitted entries, which a new view may replace. Held messages may arrive afterwards. |
| 14 | The primary and a follower are paused at an answer, and wake among the standbys alone. |
| 30 | Members are swapped, promoted and demoted, while readers lag, links fail or the primary dies. |
| 34 | Random one-way cuts and delays, short pauses, or SIGTERM for the primary. |
| 20 | All are killed at an answer, and up to two disks forget. Or a disk that has forgotten meets two stragglers. |
| 38 | Two replicas are wiped, and one copy may be interrupted. |
| 36 | `strace` delays or hangs the disk's system calls. In 11 of these, three disks hang, all are killed, and the other two are wiped. |
| 9 | No fault. Every call must end within 2 s, which would show a lost wake-up in the client port. |

The 21 runs checked 3,636,385 receipts, 419,722 balances, 16,817,587 looked-up ids and 39,685 pages. They had 466 kills, 164 wipes, 48 old images, 50 changes of members,
and four upgrades from 21020fdc that were finalised amid faults. No read or new write was answered without a quorum, and 12,891 calls that began then failed.
Writes resumed within 7.2 s, and seats returned within 17.4 s. One run, at 308d3fc9, used the race detector, which reported nothing.

Two planted bugs show that the recorder reaches the new windows. It caught each within 5 s:

- Voters answer a read with their commit number, and not their stored head. That gave stale reads.
- A follower counts a voter that is up to eight entries behind. That gave one id two receipts.

[The outside checker](../../blackbox/README.md) ran with new seeds. None of its runs had `-every`.

| Seed | Commit | Kind | Writes | Faults | Result |
|---|---|---|---|---|---|
| 71001 | 13405172 | default | 39,958 | 75 | passed |
| 71002 | f115c1f5 | upgrade from 21020fdc | 28,438 | 73 | passed |
| 71003 | 2e308a9a | five minutes | 48,491 | 92 | passed |
| 71004 | 4eb910d1 | rebuilds, twins, churn, cut links and old retries | 35,372 | 153 | **failed** `short-page` |
| 71004 | 308d3fc9 | the same, with the mended checker | 59,842 | 187 | passed |
| 71005 | 16bc2fc5 | `-dated-ids` | 34,535 | 120 | passed |
| 71006 | 62ebde7e | drills on three members | 373,960 | 22 | passed |

## The false alarm

The pages that seed 71004 printed as short had 949 transfers each. A replica counts 64 bytes for a transfer and five for this writer's name, so those pages were full, at 65,481 bytes.
The checker did not count the name, which is new in version 5, and so fell just below its limit of 60 KiB. Commits 569e7d5c and e35439b1 count the name, and keep the limit.

## Suspicions that reading removed

- A voter's reply to a read names no view. Could old voters and a replaced machine serve stale reads after a roll call? No: answering a roll call ends an incarnation.
- A reader counts heads by its committed roster, which may be old. But a quorum of that roster includes a holder of the change, whose head makes the reader wait.
- A gateway could take receipts from an entry that has replaced its own. But a placement names the entry's whole point, and not only its index.

## Changed tests

These changes were reviewed by reading, and none was run against a planted bug.

| Commit | Change | Verdict |
|---|---|---|
| 569e7d5c | A page's size includes the writers. | As strict. |
| 8819cffc | The oracle checks `Stored`. Tests of the cross-check, and the set-up of a full cluster, follow the new messages. | As strict, or stricter. |
| e2ad77fa | A fill is bounded by 100,000 ids and a minute, and not by 20 s. | The bound on ids is the same. The bound on the set-up's time is looser, and was no promise. |
| 2e308a9a | A repeated `init` may count a replaced disk. | Looser only while the founding is the last committed roster, where it now also forbids a short call. |
| 348c2a63 | Another body with an open hold's id may get "id expired". | Looser, and agrees with the order of answers in `statemachine/spent.go`. |
| 04deccf8 | Two "unavailable" statuses are excused if each fell in an election of its own. | Looser, but only on evidence of two new primaries. |

## Not covered

- High rates and large ledgers. The recorder's load was a few thousand operations a second, and its ledgers had under a million records. So the index's large compactions, and ports with many threads or connections, were hardly tested.
- A missing fsync, since SIGKILL keeps the page cache. Disk errors, wrong clocks, corrupt memory and lost packets.
- Holds, amendments and cuts, beyond what the outside checker sends. The recorder sent transfers and transactions of two legs.
- The Go client of 21020fdc, the simulator, and every commit after 660b1c95.
