# A follower counts the quorum itself, and answers its own clients

**Status: current.**

## The problem

Every site can be answered in one round trip and one sync. The near site has a quorum in its own two replicas and the primary. But every receipt came from the primary,
which first had to hear from the quorum, and then ask one chosen peer for its state hash. These are lone writes in the simulator, in milliseconds:

| | Primary's site | Near site | Far site | Primary, while its neighbour is wiped |
|---|---|---|---|---|
| The links alone | 2 | 2 | 12 | 2 |
| Before | 2.6 | 4.5 | 14.5 | 4.5 |
| Now | 2.55 | 2.6 | 13.55 | no round trip more |

The far site has no second replica, so its confirmation comes from the near site. That costs it 1 ms.

## The design

1. A voter tells the followers what it has stored (`Stored`). A follower commits on a quorum of those reports.
2. The primary tells a gateway where its batch is, in the same packet as the entry. The gateway takes the receipts from its own execution. So does the primary's own gateway.
3. Replicas send their state hashes unasked, and the first that matches releases an answer. There is no chosen witness. After 20 ms a replica asks everybody.
4. The primary keeps its confirmed receipts until the gateway's hash arrives, and sends them if that hash is 20 ms late or wrong. Without this, a slow replica's clients would wait for that replica.

The least that must be confirmed is the running hash after the batch's entry, or after a later one. So hashes can be coalesced, and a lost one needs no repeat under load.
The window that slows the log when every follower executes slowly stays, since an answer still needs some peer's execution.

## What each part gains

The simulator gives the protocol's own part exactly, since its processors take no time. These rows have 20,000 random writes a second, spread over the replicas of the reference deployment. Cells are p50 / p99 in milliseconds.
A packet is all that one replica sends to another at one instant.

| | Primary's site | Near site | Far site | Packets a second |
|---|---|---|---|---|
| Before | 2.99 / 3.44 | 5.31 / 5.70 | 14.92 / 15.26 | 29,000 |
| Local receipts and unasked hashes, but only the primary counts | 2.99 / 3.56 | 5.37 / 5.84 | 15.23 / 15.50 | 26,000 |
| And followers count, with every report and hash sent at once | 2.96 / 3.40 | 2.98 / 3.58 | 13.97 / 14.27 | 62,000 |
| **And only those that usually arrive first** (`replica/audience.go`) | 2.96 / 3.40 | 3.05 / 3.72 | 13.97 / 14.27 | 41,000 |
| The same, with no wait for a hash | 2.91 / 3.35 | 3.00 / 3.67 | 13.23 / 13.50 | 41,000 |
| The primary's neighbour is down: before | 4.85 / 5.33 | 5.16 / 5.86 | 14.97 / 15.42 | 19,000 |
| … and now | 2.84 / 3.13 | 2.95 / 3.45 | 13.95 / 14.27 | 38,000 |
| One replica of the near site is down: before | 2.99 / 3.43 | 5.30 / 5.69 | 14.92 / 15.25 | 24,000 |
| … and now | 2.96 / 3.41 | **5.35** / 5.72 | 14.23 / 14.50 | 25,000 |

A near site with one replica gains nothing. That replica commits early, but no other has executed the entry until the primary's site hears from it.

On real processes we had only 16 cores of a busy machine, with data in memory. Runs lasted 5 or 6 s, and were unchecked. Each row is one pair of runs, before → after.
Two more pairs are left out, because the generator itself ran over 10 ms late.

| Transfers a second | Primary's site | Near site | Far site | Cores, mean of five |
|---|---|---|---|---|
| 120,000, every report at once | 5.2 / 11.2 → 4.8 / 10.3 | 7.9 / 14.2 → 5.2 / 12.3 | 18.0 / 24.3 → 16.5 / 22.9 | 1.68 → 1.82 |
| the same again | 4.5 / 8.1 → 5.0 / 12.2 | 7.1 / 11.5 → 5.4 / 15.2 | 17.2 / 21.5 → 16.6 / 25.5 | 1.73 → 1.75 |
| 120,000, as built | 6.6 / 14.8 → 6.2 / 12.3 | 9.4 / 18.8 → 7.0 / 14.2 | 19.7 / 29.6 → 18.3 / 26.2 | 1.85 → 1.86 |
| 5,000, every report at once | 3.8 / 6.5 → 3.6 / 4.9 | 6.0 / 8.8 → 3.6 / 5.8 | 16.2 / 19.2 → 14.8 / 16.5 | 1.05 → 1.30 |
| 5,000, as built | 3.9 / 6.8 → 3.6 / 5.2 | 6.2 / 9.0 → 3.8 / 5.9 | 16.4 / 19.3 → 15.0 / 16.8 | 1.13 → 1.25 |

**The price is processor time at a light load.** At 5,000 a second, a follower in the near site makes 11,800 writes a second, where it made 5,800, and uses about 0.27 more cores. The primary uses up to 0.2 fewer.
We expected the third of the packets that we cut to save much more than it did, which was at most 0.2 cores a replica.

**Failover and overload are no worse.** One build ran with each answer path in turn, three times, on 16 cores. Only the failovers were checked, and they passed.

| | Before | After |
|---|---|---|
| The primary is killed at 120,000/s: the worst site's gap, ms | 112, 105, 104 | 112, 83, 82 |
| 1.6 million/s is offered for 6 s: commits, million/s | 0.96, 1.02, 1.10 | 0.98, 1.23, 1.00 |

## What assumed that the primary knows first

| | Finding |
|---|---|
| Reads | **Unsafe.** They used the primary's commit number, and the simulator found a stale read within 20 seeds. They now ask a quorum for the ends of their logs. |
| Elections and roll calls | Safe, but the model had to change: it forgot acknowledgements when the primary stepped down. Reports now count for ever, and by the committed roster. That adds 20 to 70% more states. |
| Seats, members, upgrades | Only the primary commits a roster. The mutant that lets a follower do so survives at small bounds, but the rules for seats and for recording a roster's commit were written for the primary. |
| Handover | It waits for the primary's own count, which is only later. |
| Forks | A report counts only from an incarnation that this log seats, and an incarnation ends when it joins another cold start. A placement names its entry's hash. |
| Horizons and the age clock | They exist only at version 4, where followers do not count. |
| Settings and checkpoints | They have no receipts, and the primary still answers them. |

## Tests that failed

A prototype broke eleven tests. One lacked a sample of the new message. It also sent reports at cluster version 4 and on every link, and held the primary's results back until the next entry.
This design does none of that, and only two of the other ten symptoms came back: the first two rows below. We did not bisect the prototype to see which difference cured each of the other eight.
The rules for forks had also been rewritten meanwhile, which concerns three of them.

| Test | Cause | Fix |
|---|---|---|
| A write under load, with five sites | A hash waited to share a packet, although no nearer peer would confirm first. | A peer without a neighbour gets its hash at once. |
| A primary behind 40 KB/s took 20.4 s to replace, against 20 | Placements and reports added 3.5 KB to a backlog of 525 KB. A third of that link went to small frames. | Reports stop on a link that queues. Keepalives, which were 7% of the link, lose their clock readings. |
| A sudden rise of the round trip | It looks like a queue, so all hashes stopped, and asking took a third round trip. | The primary and each follower always exchange hashes. |
| A wrong computation at the gateway | Its replay gave the right hash, so the primary sent no receipts. But a replica in repair answers nobody. | Only a hash that is sent unasked stands for "I have the receipts". |
| Dates on very slow processors | Probably the extra frames, which lengthen each turn of a slow loop. | No reports while processors are scarce, and no clock readings in reports. We made both changes at once. |
| A follower behind 99 KB/s took clients again, and failed them | Reports made its queue last longer. Its trial then took that old queue for the round trip: 400 ms, and not 24. | A trial ignores a queue that has drained. Two guesses had failed: no reports for 30 s, and a higher rate to prove. |
| Two tests of full disks | Their set-up depended on where the last checkpoint fell. | The tests now wait for a lasting refusal, and bound the ids taken. |

Two more failed once, and passed after those fixes without a cause being found: a trial in a bare quorum, and a write refused just after a wiped member's vote.
A test of canaries on links of 40 KB/s failed with one of the guesses above, so it is near its limit.
