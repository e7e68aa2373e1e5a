# The first check of the promises

**Status: superseded.** [The second check](second-promise-check.md) followed it.

**Older words on this page,** and what they mean:

- *rot*: corruption
- a *twin*: a second process with the same replica's certificate

---

Someone who wrote none of the server listed what it promises, recorded clients under load while replicas
failed, and held the record against each promise with [the checker](../check-histories-by-position.md). This page covers
the commits from 955d051 to 44210c5.

**No run lost an acknowledged write or gave a wrong answer. Four ways of stalling were found. Three are
fixed, and the last was open at 44210c5.** It has since been fixed too; [the second check](second-promise-check.md) came next.

## What was run

- 120 runs of the fault lab on eight-core machines, with 3, 5 and 7 replicas and 280 million acknowledged
  writes. Twelve failed, and each is accounted for below. Most were of `scenarios/hostile/`, which was written
  for this check: history lasts seconds, calls give up after 300 ms, and a third of them are retries or reads.
  Of the 18 runs at 44210c5, 17 passed.
- Four runs under faults on [five separate machines](separate-machines.md), with 118 million more.
- During one of those, a separate client in Python, over HTTP/JSON. It sent each transfer to two replicas
  drawn at random, and read its balance from a third draw.

## The promises

| Promise | How it was tried | Result |
|---|---|---|
| P1. An acknowledged write survives any crashes, pauses and partitions, while at most f disks have forgotten. | Torn power cuts of all, also during roll calls and rebuilds; wipes; old images; rot in every kind of file; a destroyed machine. Every receipt was compared with every replica's final log. | Kept |
| P2. One order, and a read reflects every earlier acknowledgement. | Primaries frozen, cut off and made deaf while their clients went on asking; twins; messages delivered after their sender's death. | Kept |
| A retained id moves money once, through any replica. Another body is a conflict, and moves nothing. | Up to a fifth as many retries as transfers, from in flight to expired. 14,617 retries and 1,476 conflicts over JSON. | Kept |
| "Refused" means that this call committed nothing. | Every position must be explained by a call that was not refused. 1,105 ids that were refused over JSON were later absent. | Kept |
| Outcomes follow the rules, and money is conserved. | Every outcome and final balance was compared with a replay. | Kept |
| A tail has no gaps and shows only what is committed. Expiry is an error, and only retention causes it. A stuck reader stops nobody. | Five readers and two stuck ones in every hostile run. | Kept |
| Damaged data is not served. | Up to 200 flipped bits a replica. Every byte of every record that was read was compared. | Kept |
| P3. No vote or acknowledgement before recovery ends. | Quorums that needed a recovering replica; a wiped one beside two stragglers. | Kept |
| P4. Without a quorum, writes are refused or delayed. Two old images and two stragglers stall. | Three-way and one-way partitions; full and hung disks on a majority. | Kept |
| Safety rests on no clock. | Clocks 28 hours apart, stepping both ways. | Kept |
| A full disk gives a clear error and loses nothing. | Three times on a real disk: the replica stopped, named the file and the cause, and rejoined when started. | Kept |
| P5. Writes and rebuilds resume by themselves. | Within ten seconds of health, in every run. | **Broken four ways** |

Not tried here: retention by age, wrong credentials, hostile input, gRPC's own calls, and what happens when
more than f disks forget (but for one accident, below).

## What broke P5

| Stall | Seen as | Now |
|---|---|---|
| Replay after a restart read the disk once for every id. | 31 s without a commit on separate machines; up to 98 s in `power-cut`, `amnesia` and `chaos`. | Fixed in bfe7a53. All pass. |
| A backlog kept primaries from holding office, and late batches were sent again on top of it. | 15 s in `hostile/flood`; 15 and 23 s in `hostile/chaos` with three replicas, seeds 6 and 2. | Already being fixed, as 3a8f0a1. All three passed after it. |
| A rebuild never ended when checkpoints came faster than a few round trips. | `hostile/treadmill`: "99% copied" for a minute. The simulator had met this too, and its load had been eased to let it pass; the review of that change led here. | Fixed in fb97c68. The simulator has its full load back. |
| When the quorum's round trip nears half of `election`, each primary resigns within a third of a second. And a replica that has been told to stop still stands for election, so it stopped only after its 10 s limit. | 13 s in `hostile/chaos` with three replicas, seed 6, at 44210c5. With one replica down and 200 ms added to another, there were 14 views in 12 s; with 170 ms, none. | Open at 44210c5; fixed in e95f0f1. At 6befd42 that run passes, with a longest gap of 4.0 s, and `hostile/far-quorum` has no change of view with 200 or 300 ms added. |

The lab's chaos follows the seed, but real processes don't repeat exactly: seed 6 failed for two different
reasons, and passed once in between.

## Failures that were not the system's

- The first `hostile/rebuilds` wiped two disks, rotted a third's checkpoints and cut the power. Three disks had
  then forgotten, and the cluster rightly stalled. It was split into two halves that each keep within the promise,
  and someone else reviewed that. It did show that one flipped bit could blank a whole disk, which 03e608d ended.
- The checker blamed a twin's vote on its replacement. That change was reviewed too.
- Two runs were spoilt when the binary was replaced under them by one with another message format (one was cut
  short, and isn't counted), and one ran out of disk.

Repeating the lab's own tests on quiet machines found two faults in the lab, which failed 4 runs of 15: a forked
child held a port that had been found free, and a watcher met a replica that had not been started. After dd5fece,
31 of 31 passed.
