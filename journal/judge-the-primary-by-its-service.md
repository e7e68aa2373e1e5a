# Judge the primary by the service that its followers get, and test links with one mechanism

**Status: current.**

## The problem

[The progress monitor](progress-monitor.md) had four separate reasons to suspect the primary's links: a quorum of late links, a quorum of unusable ones, a late spare, and a starved follower beside a slow one.
Each had been added for one stall, and the next stall fell between them. Trials also had their own packet trains, pilots and back-off for jitter, beside [the canaries that prove links](spares-need-evidence.md).

## The options

All were judged by [the score](grey-score.md), with clients that don't hedge. The first four rows are from prototypes on 21020fdc.

| Design | Miss 5 s, of 150 | Healthy runs that change the view | Overloaded runs that do | Sweep, of 918 |
|---|---|---|---|---|
| The old monitor, with resends | 13 | 1 of 40 | 0 of 40 | the 318 that ran |
| Outcomes alone: late writes depose the primary | not run | 2 of 10 | 8 of 10 | not run |
| A first prototype | 17 | 3 of 40 | 9 of 40 | not run |
| Complaints, auditions and failed terms ([the patch](judge-the-primary-by-its-service-complaints.patch)) | 14 | 2 of 40 | 3 of 40 | 909 |
| The old monitor at 70fd6a37 | 19 | not run | not run | not run |
| **Service, with trials by canary** | 14 | 1 of 40 | 0 of 40 | 918 |

The last row was measured before the flow control's single window, and partly before the last two corrections under "What failed".

In the patch, any replica whose writes are late complains, whatever the cause. An opposed primary hands over to a follower whose canary beats its rate, and a replaced primary announces the rate that it achieved.
It is 682 lines smaller than the old monitor. It lost for three reasons.

- It had regressions: an overload moved the primary or got sound replicas blamed, a bare quorum stalled for good, and four points of the sweep failed late.
- A canary tests no processor. If writes are late for any cause but links, every follower passes. In one run of the lab's `overload`, it replaced a sound primary as the surge ended.
- It changes ten fields of the beacon and adds two kinds of probe. A rolling upgrade would have needed the old monitor beside it, so nothing could have been deleted.

## What was kept

The chosen design takes the patch's structure, but sends only what 21020fdc understands.

| Rule | It replaces | The test that it turned green |
|---|---|---|
| A live follower is served or not. The primary is failing if most are not, or if writes are late and the served that keep pace are too few. | The four reasons | A primary that starves followers on TCP; a thin follower of a bare quorum |
| A trial is rounds of canaries, in slow start. | Trains, pilots, and replies that overtook entries | |
| Jitter earns slack only while commits are a third below their usual rate. | A second reason, for a replica's own trial | |
| One kind of breaker guards both leading and taking clients. A former primary is tested once. | | A thin former primary |
| A follower that reaches more members may succeed although it lags. | | A primary that hears only a lagging follower |

Which rule turned which test is argued from traces. The rules were not scored one by one.
Disks and processors are still compared with a quorum's, since that is what tells a slow primary from an overloaded cluster.
So `internal/replica/health` shrank only from 2,993 lines to 2,857, where the aim was a quarter.

## What failed on the way

- **Padding between two timed probes, as a link's proof uses.** A link that lost every large frame passed, since both probes arrived. In a trial, each piece is now answered.
- **Canaries in one direction.** A former primary with a thin inbound link cleared its fault. Followers now send the padding back.
- **Dropping the rule that a crawling loop needs no comparison.** A replica at 5% of its processor hears no peer in time, and kept its clients for 5.1 s.
- **Counting a long turn of the loop as busy execution.** That replaced [a primary with many short pauses](bugs/stall-stuttering-primary-is-replaced-late.md). But with every processor overloaded, each primary in turn was called slow, whether the limit was 100 or 300 ms. The length of a turn does not tell a pause from work. The processor time of the process might.
- **Testing a bare quorum's primary over the connection for bulk data.** Where only the connection for entries was full, the two replicas took turns to lead, and a third never regained its vote.
- **Dropping the back-off of trials with slack.** While nothing commits, [they never ended](bugs/known-trials-do-not-back-off-in-a-stall.md).
- **Relying on late links to show a slow processor.** Once proposals were paced, a primary at 90% of its processor served its followers in time, and refused writes for good. A late loop now counts against execution that is slower than a quorum's, however idle.
- **Forgetting a passed trial if the symptom was absent at that tick.** A crawling primary then needed a second trial, and 5.2 s.
- **A wrong guess: that the detector caused the misses.** With nothing else changed, the new rules missed 19 runs, as the old ones did. [The misses had other owners](grey-score.md#the-misses).

## On real TCP

`grey-primary` with `packets = true`, and `mtu-black-hole`, met all their targets on 16 cores. The longest gaps were 1.7 and 2.5 s.
So did `grey-primary` with three replicas of 21020fdc and two of this build, with a gap of 2.4 s. An old follower passed a new primary's trial, and a new follower later replaced the old primary.
