# A rebuild's rate control tolerates jitter, and spares busy donors

**Status: partly superseded.** The rule for cutting the rate
[was later simplified](checks/rate-control-review.md#a-simpler-throttle). A follower
[outside the quorum](prefer-donors-outside-the-quorum.md) is now preferred to the near one, and [fixed weights](fixed-donor-weights.md) have replaced the sparing of busy donors.

On small, busy machines, rate control mistook scheduling jitter for a queue, and left much of the link idle. It now waits in
proportion to the jitter before it cuts the rate. Busy donors get less of the work, and a donor limits itself when its disk is
saturated.

**Older words on this page,** and what they mean:

- a rebuild's *probe*: a poll
- the index's *table*: its memtable
- the *throttle*: the rebuild's rate control

The trace is now `internal/replica/rebuild/rate/testdata/busy-donor.txt`.

---

**The problem.** On five separate machines of four cores, a rebuild took up to 1.43 times its ideal, and the
rebuilder's site saw a p99 of 117 to 219 ms, with a stall of half a second
([separate-machines.md](checks/separate-machines.md)). On one large machine it did neither.

These machines are two thirds busy with the reference load, half of that in the tunnel that is their network, and
their host took from none to 1.6 of a machine's cores, differently from minute to minute. So single runs say
little about latency. We traced the throttle, timed every job, took the stack of any execution that lasted 50 ms,
and read the kernel's TCP counters ten times a second, beside a UDP echo between the machines.

## The stalls

| Stall | Cause | Fix |
|---|---|---|
| 250 ms at the kill | The kernel is slow to close a large process's sockets. | Clients keep a spare link (cc1d9d9). |
| 100 to 590 ms, in every site, a few seconds before the vote | The rebuilder asks for a checkpoint. If that came just after a segment had ended, the index had no spare table, and execution made one: four replicas' stacks were clearing it at once. | 96bb75f |
| 250 ms at the first checkpoint after accounts were opened | Nearly every page of balances was copied into untouched memory. | Each new page now comes with the memory for its copy (6d45afe). |
| 200 to 300 ms, on one machine's connections | Not ours. They all sent loss probes at once, nothing turned out to be lost, and the UDP echo too was seen to stall, for up to 235 ms. It came with BBR and with CUBIC, mostly soon after a burst. | None |

One pause of 100 ms, near a checkpoint, came after those fixes. No job was slow. Nine forced checkpoints did not
bring it back, and we don't know its cause.

## The time

The rebuilder received 84 to 88 MB/s, on a link of 125. Probes to a donor whose link was not full
were 1.9 ms late at the median and 10 ms at p97, and came in runs. The throttle cut its rate about once a
second, mostly far below the link's, and needs two to regain a cut. We replayed those probes in the model
(`internal/replica/rebuild/testdata/busy-donor.txt`), with one donor:

| On a delay | Link used | Queue, p99 |
|---|---|---|
| Cut at once, as before | 35% | none |
| Cut at once, and undo every cut whose queue soon goes | 49% | 2.3 ms |
| Wait up to 100 ms, then cut | 91% | 53 ms |
| Take back the last 100 ms of growth; cut after 80 ms, and never undo | 92% | 2.9 ms, but 1.1 on a quiet link, against 0.8 |
| Take back that growth; cut after 60 times the jitter. **Kept** (5c294ab). | 93% | 3.5 ms |

On the machines that took the rebuild from 50.5 s to 42.8. Undoing cuts for 300 or 600 ms gained two points on a
worse trace, and left a queue when the capacity really fell.

The other loss was a false alarm of commit latency, which cost about three seconds at the start. Commits are
slower without the lost replica, and the copy was blamed. The latency in the copy's first moments now counts as the baseline (848ab77). Later
alarms, from the host or from a checkpoint, still cost three to five seconds each.

## Who should send

To see through the noise, one rebuild changed its donors every two seconds, at fixed rates. These are medians
over tenths of a second, in ms, for the clients of the rebuilder's site.

| Sending | Asked, and arrived, MB/s | p50 | p99 |
|---|---|---|---|
| Nobody | | 14.8 | 21.9 |
| The near follower | 115, 86 | 17.0 | 25.6 |
| Three followers evenly | 105, 95 | 15.9 | 23.4 |

Before the kill they were 10.6 and 18.3. **So the absence cost more than the copy did.** With five replicas a
commit waits for the quicker two of three near followers, and with four it waits for both that are left, here one
that had lost half a core to its host. In a later run, on another machine, the absence cost nothing that we could
see, the near follower alone 2.5 ms of p99, and three together 1.2. And with the follower killed and left down, at
ac306e1, p99 went from 21.0 to 24.3 ms in the primary's site, from 20.7 to 26.2 in the follower's, and from 34.0 to
38.4 in the third. Two of those miss the target for a rebuild, and the third is on it, with nothing being copied.

A near follower therefore loses its precedence when its probes scatter by more than 0.4 ms (fcc21db). That sends
two thirds of the copy between sites, which a quiet machine avoids: in the lab the near one still sends 89%. Equal donors
drifted apart, since the flow with most jitter is the last to see a queue: that one came to
send three quarters. Rates are now levelled by rate times jitter (d91f3e6).

## Disks

With a donor's disk held to 60 MiB/s the copy took all its reads, and that donor's balance reads and execution took
30 to 60 ms a job in 14 of the 46 seconds. Neither signal saw it, since commits need only writes. A donor now limits
itself when its reads never pause (68033e0). In the one run since, there were three such spells in 37 s, of 0.3 to
1.3 s, each ended by the limit.

With no cap on the rebuilder, its own disk was the limit, at 210 to 300 MB/s. The rates went on rising to 450, so
data came in bursts that filled the links between sites. They now fall while it has a backlog (the same commit).
Indexing was the next limit there: it ended 4 s after the last chunk. We left that, as it binds only above about
1.5 Gbit/s.

## Other conditions

One run each, with the changes of the moment, and not checked. The ideal at 1 Gbit/s is 37.5 s. **Bold is a miss.**

| Condition | Votes after | p99 in ms, steady → rebuild: east (the primary's) | west | north |
|---|---|---|---|---|
| West's follower, with a checkpoint forced every ten seconds | 41.1 s | 20.9 → **26.2** | 27.6 → 27.9 | 48.4 → 49.7 |
| West's, with CUBIC for BBR | 44.0 s | 26.1 → **33.8** | 23.0 → **36.6** | 35.3 → 37.4 |
| North's, with all ids random | 44.5 s | 30.3 → 31.2 | 37.6 → 36.4 | 56.8 → 46.3 |
| East's, which had lost 0.7 of a core | 48.6 s | 27.4 → 31.0 | 20.5 → **29.3** | 36.1 → **49.4** |
| West's, with 0.1 to 0.5% loss and 1 to 3 ms of jitter between sites, before d91f3e6 | 47.2 s | 21.0 → **37.4** | 17.8 → **27.1** | 34.6 → **39.7** |
| The same, after | 41.3 s | 31.6 → **36.6** | 21.1 → **35.6** | 33.5 → **42.0** |
| West's, with only the links between sites capped | 26.0 s | 60.4 → 42.2 | 46.3 → 32.1 | 56.3 → 43.3 |
| West's, with the near donor's disk at 60 MiB/s, before 68033e0 | 45.9 s | 54.5 → 57.6 | 36.6 → **43.0** | 45.8 → 51.2 |

In the last two the steady figures are swollen by a machine that had lost a core or more. Two runs not shown, in
which the primary or a near follower had lost as much, took 40.5 s (with even shares forced) and **50.8 s**.
