# One replication credit bounds the spare's lag by default, and lag is a time to catch up

**Status: partly superseded.** [One window](one-window.md) replaced the rules for how far the log may run ahead. The limits on its rate remain.

The primary had three throttles: a window on its own execution, a duty cycle for a returning replica, and a rate cap for slow followers.
One type, `flow.Credit`, replaces them (2e14c85, 1cc8334). By default it holds the *spare*, the fastest voter that a quorum does not need, within 1.5 s of work.

## The problem

An independent review gave two of five simulated replicas slow links, offered twice the capacity for 30 s, and then failed a fast follower.
The rate cap acted only under overload, and holding writes back looks like overload, so the cap let go now and then. Goodput swung between 0 and 120%.
Below a third of the quorum's pace the cap gave up. The failure then stopped writes for over 90 s, just after `status` had said that two more may fail.
Separately, a follower 100 ms away never regained its vote under load.

## The design

- **Lag is backlog divided by pace.** A follower that is some time behind has had work for all that time, so its pace is its capacity. No probing is needed.
- **A proportional controller** sets the log's rate: twice the spare's pace at no lag, its pace at the bound, and never under three quarters of it.
- **The slowest voter is never the spare, and a follower that has stalled for 3 s is not waited for.** Otherwise one bad machine, or two hung ones, would stop a sound quorum.
- **A returning replica is helped only out of saturated execution,** so a rebuild costs a cluster with time to spare nothing.
- **Status uses the same meter,** and leaves out a voter that needs over 2.5 s.

## Both choices, measured

`go test ./internal/testing/sim -run SlowSpares -credit-sweep -v` has 168 points: 3, 5 and 7 replicas, four kinds of slowness, seven paces, and both settings.
All followers beyond the quorum are slow. After 22 s of overload (90 s at 10%), as many of the best voters lose power as status allows.
These are five replicas with slow links. Commits are in percent of capacity, as the range over the last eight seconds.

| The pair's links | Before: range; writes stop for | Bounded: range; may fail; writes stop for | Unbounded: range; may fail |
|---|---|---|---|
| 100% | 100-102; 0.6 s | 100-102; 2; 0.4 s | 100-102; 2 |
| 80% | 34-108; 2.4 s | 79-80; 2; 2.2 s | 100-102; 0 |
| 66% | 24-110; 3.0 s | 65-66; 2; 1.8 s | 100-101; 0 |
| 50% | 1-106; 4.9 s | 49; 2; 2.1 s | 99-102; 0 |
| 35% | 0-119; 19.8 s | 34; 2; 1.9 s | 100-102; 0 |
| 25% | 100-102; over 90 s | 24; 2; 2.3 s | 100-102; 0 |
| 10% | not tried | 8-9; 2; 3.3 s | 100-102; 0 |

The first column is the review's, which counted timely commits, failed one follower, and had a flight window of 4 MiB. This sweep's is 128 KiB, in proportion to its links.
Seven replicas behave alike. Three run at 96 to 104% under both settings, and status says that none may fail. In the 56 bounded points with five and seven replicas, the longest stop was 4.7 s.

**The default is bounded.** A clearing house can plan for a lower rate, but not for a stop of minutes. The price is plain in the table: a pair at a tenth holds the cluster to a tenth.

In the lab, on a machine with much other work, `promises/slow-pair-then-failure` stopped writes for 2.6 s, from 85 s, and `promises/overload-then-failure` for 1.0 s, from 12 s.
`lagging-spare` stopped them for 3.2 s. Those runs had a bound of 2 s.

## What we got wrong

| First version | What showed it | Change |
|---|---|---|
| A follower's progress was what it had executed. | Writes swung between 37 and 100% for ten seconds. The commit index travels in the same slow stream, so the pace seemed to vary with the primary's pipeline. | Entries that are on disk and not known to be committed count as done. |
| The primary's own window shrank only while execution was busy, as before. | After a failure the pipeline held many seconds of work, so entries committed and every answer was late. | It shrinks while any entry is pending. |
| Catching up takes as long after a failover as before. | It took over twice as long, and broke the promise of 5 s. A lagging voter pulled its backlog during the election and was then sent it again, and the new primary's trial took half of its link. | A voter waits two election timeouts before it pulls. The progress monitor waits for a quorum that is catching up. |
| A bound of 2 s, and lagging from 3 s. | Elections took up to 2.4 s when followers were short of processors. | 1.5 s and 2.5 s. |

We did not build a hard window on the spare's backlog: it stops writes altogether when a follower comes back far behind. With the floor of three quarters, and a phase-in of 4 s, commits
fall from 100% to 74% over two seconds. Nor did we cap the rate at a plain fraction of a returning replica's pace. A rebuild's pull yields to commits, so that cap would refuse writes in a cluster with time to spare.

## Regaining a vote at a distance

Three fixed distances from a moving head each kept a replica out.

- A non-voter's window was 1 MiB, which carries 10 MB/s at 100 ms. It now covers the log's growth in one round trip, plus that 1 MiB, up to a voter's window.
- A seat needed the replica within 4 MiB of the commit point, and its execution within 128 entries. Both tests are now times.
- If the log grew by more than the primary keeps in memory during one round of pulling, the replica missed the stream after every pull. The primary now pins its log for a second.

In `far-seat` the replica votes 7 s after it starts. The simulator sweeps 72 points: round trips from 2 to 300 ms, links 16 to 80% full, and loads up to twice the capacity.
After an absence of 2 s the replica voted at every point, in 0.4 to 17 s. That sweep ran before the pin was added, with the default window.

## Still missed

This list is as of 1cc8334. [Slow spares](bugs/known-slow-spares-swing-and-stop-counting.md) and [returning replicas](bugs/known-restarted-replica-never-votes-under-overload.md) have since been worked on.

- **Followers that work in steps of a second or more make the rate uneven.** Thirteen of the 56 bounded points miss the sweep's test, which demands a steady rate and a spare. All are slow disks, processors or execution, at 50% or less.
  Five replicas with processors at 35% range from 20 to 38%. Seven at 10% have a few bursts to 68%, probably when a step takes so long that the follower counts as stalled. Status errs on the safe side at those points.
  With a flight window of 4 MiB on these 2 MB/s links, the steps are longer still, and a pair with disks at 10% counts as stalled.
- **A sudden overload overshoots.** A pair at 10% starts over ten seconds behind, and works that off at a quarter of a second each second. Status says so meanwhile.
- **A voter that must pull, over a link that its polls nearly fill,** catches up more slowly than status estimated. The simulator saw stops of over 5 s with links of 8 and 64 KB/s, and its random check now leaves such links out.
- A returning replica whose own link is exactly as slow as the quorum's gains nothing while the overload lasts.
- A spare whose every sync takes longer than the bound slows writes to no purpose, until its disk counts as hung at 2 s.
