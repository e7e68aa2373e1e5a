# A check of the rules for old disks, and of the count of spares

**Status: current.**

An independent check tried to break [generations](../../docs/protocol.md#generations) and [the evidence for spares](../../docs/guarantees.md#followers-that-lag), from e918b474 to 5e62f9a9.
It used real processes behind a proxy, on four cores of a very busy machine, so the times are rough. Its scripts are not in the repository.

Callers sent batches of transfers and read a balance at random replicas, over JSON. No answer could name a position before one that was already known.
At the end every payment was sent again. An acknowledged payment had to be a duplicate at its old position. Without a fork, the balance had to be the sum of all payments.

At version 5, no write was lost short of the stated limit, and no branch lost data. The check found five faults.

## The promises, and what was tried

| Promise | Tried | Result |
|---|---|---|
| Ordinary faults lose nothing, and need no operator. | About 790 rounds of 2 to 9 faults, on 3, 5 and 7 members, with 1.6 million payments. Power cuts fell in roll calls, rebuilds, changes of members, finalising, `resume` and `cold_start_wait`. Others were pauses, partitions, wipes and rollbacks to 21020fdc. | Kept. Writes resumed within 3.1 s of healing. A separate test found fault 1. |
| The same, for many cold starts | 1,100 in a row, with wipes | Kept by the members. A standby that had missed them all looked forked, because a log lists only 1,024. |
| A cold start loses a write only within [the limit](../../docs/guarantees.md#the-limit). | The outside checker's episodes for old disks, with seeds 7303, 7304, 7305 and 7307. Seeds 7304 and 7307 have `cold_start_wait`, and played only `copy-meets` and `lost-branch`. | Kept. |
| When two branches meet, neither loses a write. | 54 cold starts at the limit, which lost 1 to 5 payments. The holders then returned, some amid power cuts or after retention had passed. | Kept. Each lost payment was in a `set-aside-N` or a `dropped-*.txt` on every holder. |
| A copy does not halt the real cluster. | Copies with the real certificates dialled real replicas, which were restarted, wiped and cut from power. | Faults 2 and 3. |
| A replica returns unaided after `resume`. | With standbys, retention, a shrink, further cold starts, and disks from before the upgrade | Fault 4. |
| The runbooks work as written. | `set-aside`, `resume`, three lost disks, and reading a `set-aside-N` by salvage | Kept. |
| Status counts a spare only on evidence. | 55 sets of cut, stalled or thin links, half with mixed builds. As many replicas as status allowed were then killed. | Fault 5. Writes always resumed within 5 s. |
| A healthy cluster reports its spares promptly and steadily. | 50 s idle and 50 s loaded, then a cold start; some hundreds of rolling restarts, also between builds | Kept. The count never wavered, and was back within 2 s of a cold start. `--safe-to-stop` said yes once in 48 tries just after a kill, well inside the 2 s that are allowed. |

## The faults

1. **A member that missed the finalising could not rebuild.** Retention had passed it, so it set its history aside as a precaution. Its disk was over half full, and the new copy did not fit.
   It then set aside again at each restart, 17 times in a minute, while status called it stopped. Without the finalising, the same disk rebuilt in 3 s.
   Since 04eb3a40 it sets aside once, and status names the subdirectory. **It still waits for an operator to move that,** and then finishes within 2 s.
2. **An upgrade that was rehearsed on a copy took over the real cluster,** which was at version 4. One real machine's file named the copy's addresses, so that replica joined the copy.
   After a power cut the other two followed it, and the real addresses served the copy's ledger. Since 67848882 those two keep their data, and the runbook for two branches restores service.
   **The one replica still joins the copy, and the real cluster stalls at its next cold start.** The guarantees say so.
3. **A copy's beacons passed for those of the real peers.** The real cluster changed its primary about once a second, and status said that 1 of 5 replicas voted.
   Its advice led to setting real disks aside. Since 67848882 the primary stays and the count is right, also through restarts, a wipe and a power cut.
4. **Replicas that a `resume` had left out blocked the next cold start,** if they returned with it and were more than may fail, as two standbys beside three members are.
   They counted as silent, and would not set their data aside while no side served. Mended in 67848882.
5. **The primary's own links needed no evidence under a light load.** With 0.16 Mbit/s from the primary to one follower, status called the only sound follower safe to stop.
   After that stop, 0.5 Mbit/s of writes waited up to 4.7 s each, and 4.8 Mbit/s got no answer in 25 s. It was still open at 5e62f9a9.

A blank replica whose file names a copy's addresses joins that copy at version 5 too, and gives its answers until the two sides hear each other. A cold start of the real cluster then waits for `set-aside`.

## Not tested

- A missing sync, since a kill keeps the page cache. Large ledgers, long round trips, lost packets and wrong clocks.
- `member add` and `member remove` amid faults. Replaced machines were tried only by the outside checker.
- The evidence for execution and for large backlogs, and spares in an overload.
- Payments that expired at version 4. Sending those again runs them again, as that version allows, so three runs with short retention failed the final check for that reason. In the one that found fault 2, the positions showed the takeover.
