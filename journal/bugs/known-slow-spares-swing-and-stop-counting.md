# With slow disks or processors on the spare followers, the rate of writes swings, and status often says that no replica may fail although writes are being slowed to keep a spare

**Status: partly fixed.**

**How it showed.** Nine of the 56 bounded points of `-credit-sweep` failed, and later ten to thirteen. The rate swings by over a quarter, or status allows no failure although
writes are being slowed. Status errs on the safe side.

**Causes, and their fixes,** in `internal/replica/flow`.

1. The controller steered by the backlog just after a step of the follower's work, when it is least. Status also sees it just before, when it can be twice as large. The controller now steers by that peak,
   and allows for the stalls of a slow disk (`Lag.PeakBytes`, `Lag.Ripple`).
2. The pace was the better of two short measures, so the burst after a stall inflated it. A follower that stays busy is now measured over up to six seconds.
3. The limit went whenever the follower came within half a second, and the burst that followed put it far behind. The limit now stays until the follower has caught up.
4. A follower whose every sync takes 1.6 s keeps up with any load, but always seems too far behind. Its pace was the log's own, so the limit dragged itself down to 1%. If small steps take as long as large ones, that time
   is now latency, for which nothing is slowed (`Lag.Latency`).
5. One step of over 3 s counted as a stall and lifted the limit, which made the next steps longer still. The lab's `lagging-spare` showed that. A follower that has long been behind now has 9 s.

The controller's gain is also half of what it was.

**Test.** `TestOneLongStepOfASlowSpareReleasesNoBurst`, `TestSlowSparesAreNotWaitedForInVain`, and `TestSlowSparesSetASteadyPaceOrAreShownAsLagging`. That test again has seven replicas with disks at 35%, and now asks status 50 times, where it asked once.
CI runs its 168 points, with the 72 of `TestADistantReplicaRegainsItsVote` and the 140 of `TestStatusKeepsItsWordBesideThinLinks`.

**Cost.** A spare that works in steps is held nearer to the primary. The rate at which writes settle is the same. If slow spares hang, writes stay at their old pace for 9 s, and not 3.

**What remains.** `TestVerySlowSparesSetASteadyPaceAndStaySpares` is expected to fail. Of its seven points, the two with processors at 25% now pass. At the other five, status allows no failure, so it errs on the safe side.

- Disks at 10% stall for over two seconds at each segment, whatever the rate of writes.
- Followers with processors at 10% lose touch with the primary. Writes are then not slowed at all, and no spare is kept.
- Seven replicas with links at 10% are at the edge of the 1.3 Mbit/s that a spare needs. An independent review found that this point is a cost of [timing the links between followers](known-status-overstates-spares-on-thin-links.md).
  Before that, and with the trains switched off, status allows a failure 50 times of 50. With their traffic on those links it never does, even if their verdicts are ignored. The trains stay, since they prevent a wrong answer.
  Smaller trains did not help. Sending none while an end of the link lags or is thin changed nothing at all.

**A spare that had been blamed** for late writes used to stay uncounted, and to refuse clients, while the overload lasted. The primary's replies to its trials waited behind entries, so it failed each trial.
Those replies now travel with bulk data while the stream is congested or writes queue (`Progress.OvertakesEntries`). `TestASparesBlameEndsWhileAnOverloadLasts` and the mutant `trial-waits-behind-entries` show it.
The cost is that a trial takes a share of a full link for 0.2 s, once its pilot has passed. If the fault has left the spare far behind, and another spare sets the pace, the backlog itself still lasts as long as the overload.

**Review.** Five replicas with links at 10% began to fail with [the gateways' send window](known-flood-refuses-modest-writes-at-first.md). An independent review found the cause.
One result entered a spare's stream just before the primary saw the congestion, and waited there for a second while later results overtook it. That one batch had the spare blamed for late writes.
At a follower that lags, the gateway's wait now runs at most from the sending of its latest batch that has committed (`gatewayWait` in `internal/replica/progress.go`), and the point is back in the sweep.
`TestOneResultThatWaitsBehindEntriesGetsNoSpareBlamed` shows it. The same rule at every follower hid a primary that loses forwarded writes. The cost is that such losses go unnoticed at a follower while it lags.

**One point of the credit sweep failed at 39bb95da, and passed again at 2cc0ed1c with no fix of its own:** five replicas, processors at 50%, and a bound of 1.5 s. One slow follower lags, and a backlog between followers is unproven for the other.
So status allows no failure in 16 answers of 50, which errs on the safe side. That commit changed only when the primary's links get canaries. Why that costs the proof of a backlog has not been traced.

**That kind of failure was traced later,** at processors of 35%. The slower follower went on forwarding its share of the flood, which lengthened its loop's turns, and so it fell ever further behind.
A follower that lags now takes only 64 KiB of the largest certificate's writes while most other gateways are busy (`standInIsFull`). Six timings of six then keep their spare, against five.
Seven replicas with processors at 25% pass too. The other three points with slow processors still fail.

**That rule began too late.** Credit holds a spare just short of lagging, so the spare that set the pace still forwarded the flood, and the rate fell whenever it did.
Seven replicas with processors at 35% failed in 6 of 24 random streams, at e27a0155 and at c9701ecb alike, and 6c785d1d made the sweep's own stream one of them.
Applied to any follower with a backlog, the rule left two streams of the 24 failing, and two points with slow execution failed.
It now holds for a follower with a backlog that also lacks entries. The sweep passes with that, but other streams were not tried.
The cost is that such a follower refuses a flood's writes sooner.

**A harder limit was tried** on five replicas. A spare that is too far behind held the log to 40% of its pace, and not 75%, and a follower with a backlog took no writes at all.
Status still allowed no failure in 50 answers of 50. With disks at 10%, commits fell from about 7% of the capacity to 4%. With processors at 10%, they fell from 99% to about 3%.
So neither the load nor the spare's own clients are all that keeps it from counting, and the change was not kept.

**Five replicas with links at 10% passed only at some starting moments:** 3 of 8 at 862f73da, and 3 of 16 at 0b742ac9. Those links deliver about 180 kB/s of entries, and a spare needs 164 kB/s.
At the start of a backlog the measured pace is too low, by about two steps' bytes: 124 kB/s after 0.6 s, and 160 after 1.5 s. So the spare counted as thin, and then had to stay fit for as long again.
Writes ran at the full rate for 1.7 to 3.7 s, and left a backlog that took up to 160 s to work off.

Now a pace counts as too slow in a backlog's first three seconds only below two thirds of the least pace (`provedSlowerThan`). At 16 moments of 16, writes are slowed within one second.
Status keeps the strict measure. The cost is that spares on links of 110 to 164 kB/s slow writes for up to three seconds, in vain.
A better estimate, between the backlog's first and latest steps, was tried first. It helped at only half of the moments, probably because the canaries that a backlog calls for do take part of the link.
The test is `TestSparesOnBarelySufficientLinksSetThePaceWithinASecond`.
