# Status counts a spare only on recent evidence

**Status: current.**

## The problem

Status promises that if k more replicas may fail, failing any k stops writes for under five seconds. It counted a spare unless it had recognised a fault, and three faults went unrecognised:

- [A shaper](bugs/known-status-overstates-spares-on-thin-links.md) passed the 12 KiB train at full speed.
- [A path that dropped large frames](bugs/stall-spare-ignores-links-between-followers.md) never answered the train, and a lost train proved nothing, so the link stayed good.
- [A follower that barely executed](bugs/stall-answers-wait-for-a-follower-that-never-catches-up.md) kept up with a trickle, and so showed no lag.

## The decision

The burden of proof is reversed. A link between followers counts only while a *canary* has lately shown that it could carry what a failover would ask of it. A proof expires, so a canary that is
late, lost or never sent needs no rule of its own. Execution counts while one of its last six jobs ran at 1.3 Mbit/s. Status calls everything else *unproven*, and gives the reason.

A canary is padding between two empty probes, in one direction. The receiver's receipts say when each probe arrived. The idea of growing it by slow start comes from a prototype of a new failure detector, of which nothing else was taken.

| Canary | Size | Every | Proves |
|---|---|---|---|
| Short | 12 kB with one jumbo frame, after one full packet | 1.5 s, or 6 to 15 s while an end is behind | 1.3 Mbit/s, and a backlog of up to 384 kB |
| Long | A sixteenth of the backlog. Only its second half is timed. | 10 s | A backlog of up to twice the present one |

With no follower behind, the "backlog" is 150 ms of the load. A build of cluster version 4 sends no canaries, so it is asked to echo ours, and its own verdicts on links still count.

## What was tried

The hard case is a follower whose inbound link is full. Its real capacity is enough, but a canary gets only a share, and each canary keeps the follower further behind. Two earlier attempts failed there.
Each row adds to the rows above it. All ran in the simulator, on the 45 tests of spares and of replication credit.

| Change | Result |
|---|---|
| Short and long canaries, scheduled for each link alone, timed by the sender | The three marked tests passed, and five others failed. |
| Long canaries go to all followers together | The two tests of shared links passed. |
| One full packet goes before *every* short canary | Without it, three canaries took 2.3 s of a link of 16 KiB/s, and an election there took over 5 s. |
| The receiver times the probes | Replies had waited behind the peer's own canary, and arrived together. So a link of 40 KiB/s had passed. |
| Intervals that keep canaries to 1% of a link's time | Slow links were steady again, but followers with slow processors still spent about 8% of them on canaries. So while an end is behind, the interval is at least four times as long. |
| A link in slow start holds the others to its size | Before, the larger of two canaries had the end of a shared link to itself, and status overstated. The first version also let a link that wanted only a small canary hold the others, for ever. |
| The primary's stream counts toward a canary that keeps pace with it | A canary had shown half of a full link, where the backlog needs 43%. With this, spares on links at 25% of the capacity count steadily. A canary that is much slower than the stream has a bottleneck of its own, and gets no credit. |
| Long canaries to a follower that is fetching the log | Canaries of 196 KB made the fetch back off, and commits fell from 73% of the capacity to 56%. That is probably what sank the earlier preambles. **Dropped.** |
| The fetch is the evidence instead | The sender's other frames between the probes count, and a link that already carries traffic has no burst left. |
| The floor of 1.3 Mbit/s goes by the canary's whole delay | The time between the probes misses the first packets, and a link of 128 KiB/s had passed. |
| A canary whose first receipt is missing is judged by its whole delay | On networks that reorder frames, sound links had been unproven, and the seeds tested a failover in 48 runs of 500. They now do in 91 of 200. The trains allowed 312 of 500, since they counted slow followers under a light load. |
| No canaries for a follower that lags, and no long one for a backlog that a short one covers | In the full sweep, canaries had taken 12 kB/s of links of 205 kB/s, and pushed those spares under the least pace. They now count, but one of the two hovers at the edge of lagging. |
| Each follower has its own interval for long canaries | Four at once had put a slow processor 0.2 s further behind, and the rate of writes swung between 36 and 56%. It now stays between 47 and 54%. |
| Beside a fetch, a short canary's time is the mean of its whole delay and the time between its probes | A new test limits each donor's link by itself. The trains overstated there at two rates of three, and the first canaries at one, because they showed 25% too much. Writes now stop for at most 4.1 s. The whole delay alone was too strict for the test of returning spares. |
| The fetch is credited with the time of the election | That test failed again: writes stop for about 0.7 s longer than the backlog takes. **Dropped.** |

One option was rejected on paper: to add a link's average traffic to a canary's rate counts the same capacity twice on a link that serves frames in order.

## Results

The machine was shared and very busy, so none of these says anything about latency.

| Check | Result |
|---|---|
| Shapers at an eighth and a quarter of the load, with a backlog of about 2.4 MB | Bursts of 16 and 32 KiB were always found, 64 KiB three times of four, and 128 and 256 KiB never. |
| Traffic on each link between followers, in a model | 9 kB/s when idle, against 7 kB/s for the trains. At 60 MB/s of log, 0.12% of the log, in bursts of 560 kB. |
| `steady` on real packets at 40,000 transfers a second, and `peak` at the 270,000 that three cores could do | Two spares within 0.8 s of the start, and in every sample under load. |
| `unproven-spare`, over the emulator's proxies | Two spares under the light load. One from 1 s after the heavy load began, and the primary's failure then stopped writes for 2.1 s. |
| The same on real packets | Two spares under the light load. Under the heavy load one western follower lagged, so status rightly allowed no failure, and the step that expects one spare did not fire. |

## Limits

Two things cannot be proven, so status names them beside the count. The tests in `spare_assumptions_test.go` show both sides of each limit.

**A shaper.** A token bucket of depth b and rate r delays nothing unless more than b + rT bytes are sent in some time T. Until then every observation is the same as on a fast link, so no rule can tell the two apart.
The depth is the operator's choice and has no bound. The need has one, so a complete proof would send the need itself: the whole backlog, or for a quiet cluster five seconds at 1.3 Mbit/s, which is 800 KiB.

| Option | Why not |
|---|---|
| Send 800 KiB on each link every 10 s | Nine times today's traffic, or 1.6 MB/s among five idle members. It would still prove only those five seconds. Not built. |
| Empty the bucket now and then, and remember the rate | [Tried](bugs/known-status-overstates-spares-on-thin-links.md#the-limit). It spends the burst that a failover needs, and turned a stop of 0.43 s into one of over 5 s. |
| Count only links that have carried the load | Links between followers never have, so no cluster would have a spare. |

So in a quiet cluster the burst need not be large. At 20 KiB/s, a bucket of 8 KiB is found, and one of 16 KiB is not. A rate under the canaries' own 9 kB/s drains any bucket in the end.

**Execution without writes.** Its pace depends on the real state: the index's files, the accounts' memory and the disk under both.

| Option, each weighed on paper | Why not |
|---|---|
| Time a job on a scratch ledger, or an empty entry | It touches none of those, so status would call proven what is not. |
| Have the primary propose real transfers | They would be in the users' ledger for ever. |
| Count no spare without recent writes | `--safe-to-stop` would never allow a stop in an idle cluster, which is when operators upgrade. |
| A window that is always earned by confirmed answers | It would make a slow follower harmless, and put every burst of a healthy cluster through a slow start. |

One part could be closed. A follower whose jobs had been slow was forgiven after 30 idle seconds, on no evidence. It now stays unproven until a job is fast.
The price is that an idle cluster needs one write, or a restart of that follower, before the spare counts again. None of this adds a message or a job.

**Returning spares.** A follower that fetches from several donors over one full link looks much like one whose donors' links are each limited, and only the first is a spare. So it counts only once it is about 1.5 s behind,
where the trains counted it at 2 s. That is two to four seconds later, and `TestSparesThatReturnFarBehindCauseNoCliff` has little margin left: with its start shifted, earlier variants were too late for it in two to three runs of seven to twelve.

At first the primary's own links got no canary, since one would wait behind entries and delay them. That was [a bug](bugs/known-quiet-links-of-the-primary-need-no-evidence.md): they now get short ones while they are quiet.
