# A check of the fixes for wrong answers, and of clusters that mix two builds

**Status: current.**

An independent check tried to break the fixes from 21020fdc to 35862d11, on real processes. They ran on three cores of a very busy machine, so the times are rough.
It found no lost write and no wrong answer. It found one way for readers to stall commits, and two small faults. All three are dealt with below.

## Readers could stall commits

From cluster version 5, a read that finds nothing sends its ids to a peer, on the connection that commits use. Nothing bounded those requests but the queue of reads.
And a request that had no reply after about 20 ms went again to *every* member, so a full link multiplied its own load.

Five replicas had 20 Mbit/s each, through a proxy. At each, 72 callers read 1,024 ids at a time, two thirds of them unused. Two callers wrote batches of 40.

| Build | Batches written a second | Slowest write | Failed reads of accounts | Spares in status |
|---|---|---|---|---|
| Version 4 | 24 to 33 | 0.15 to 0.3 s | 0 | not read |
| Version 5, two runs | 2 | 1.9 and 2.3 s | 185 and 225 | 0, and one run had elections |
| With a window of 2,048 ids | 5 | 0.9 s | 121 | 0, and an election |
| With that window, and asking again after twice the usual time for a reply | 26 | 0.2 s | 0 | 2 |
| The same, with a window of 1,024 | 34 | 0.1 s | 0 | 2 |

The first guess, that a window would do, was wrong. The second remedy was not measured alone. The window stays at 2,048, because it also limits a replica to that many absences
of each kind in each round trip to its nearest member: 100,000 a second at 20 ms. At 100 Mbit/s the unfixed build only fell from 30 batches a second to 22.
Requests still take link capacity, and wait in one queue for all certificates. So one caller's flood delays the other reads of unused ids at that replica.

## Small faults

- **`certs revoke --keep-latest` said "Revoked" while the old certificate still paid,** if another authority had dated the renewal no later than the old one. The cluster knows only dates,
  so this remains. The command now says which certificates it spares, and the runbook says to compare the dates.
- **A byte-order mark hid a certificate,** and the error blamed the key. Such marks are now ignored.

These were left:

- A replica that crashes while its terminal is stopped, as by Ctrl-S, does not exit until the terminal goes on. It serves and stops normally.
- If the operator's copy of a certificate is dated in the future, `certs revoke` fails, and says to check the clocks. Put an earlier certificate of that name in the file.
- After a removed slot is added again with its revoked certificate, status blames missing voters. The replica's log names the cause.
- Digits written as `\u0032` in a JSON string are refused, though 21020fdc took them.
- By reading: within a day of removing another authority from `ca.crt`, cutoffs and certificates are backdated again. So `member remove` can miss a certificate that was made while both were trusted.

## What held

| Subject | What was tried |
|---|---|
| Stored bytes at version 4 | Five replicas went from 21020fdc to the new build, back, and forward again, with kills. Each build was wiped and rebuilt from the other, with checkpoints every MiB. The Go client of 21020fdc got 274,717 receipts, with nine outcomes. Every replica's log matched them, and a replay matched the balances. `verify` of both builds agreed on 17 directories. |
| The same, later | That run held again on e2a1094f with the fixes above. So did a mixed cluster of three with retention, at 20,000 transfers a second, which added the outcome `account-exists`. |
| Look-ups | Throughout that run, and then at version 5 through a wipe, two pauses, a bare quorum and a kill of all, each replica was asked for recent, old and unused ids. No answer was wrong, and no call to a running replica failed. Nor was any wrong with a standby, reads of 1,024 ids and an overload of writes. |
| The outside checker | With `-earlier`, seed 7101 passed seven episodes on 35862d11, and seed 7103 passed nine on 065f3c86. |
| An unread log | A full pipe, a closed pipe, a full socket, a stopped terminal and `/dev/full`, each through three kills, SIGHUP, SIGTERM and a failed start. |
| Integers in JSON | 18 bad spellings in 8 content types, escaped keys, batches, and memos that look like fields. None paid. |
| 64-bit numbers | Balances above 2^53 were exact in the new `--json`. Both commands read both builds' replicas. The bare numbers that remain in status are small. |
| Another authority | Four certificates of one name, from three days to a second old, were refused by every replica after one `certs revoke`. A reissue paid. `member remove` and a later `member add` behaved likewise. |
| Chains, cluster files, gRPC | Missing usages and issuers were named at the start, and an intermediate's expiry was announced. Of 27 variants of a cluster file, 18 were read and 9 refused, and none was misread. With stock grpc-go, a quiet `Tail` outlived an idle limit of 15 s. |
| A failed sync | `EIO` and `ENOSPC` were injected into each replica's syncs under load, and all 157,029 receipts were in every log. A trace of a restart showed that each file which is written in place has its cached pages dropped. |

**Not tested:** a sync that really fails and leaves its pages in the cache, followed by a power cut; a corrupt index on a real process; a real balancer; and links with delay.
