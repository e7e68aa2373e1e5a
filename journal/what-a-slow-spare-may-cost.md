# Writes still wait for a slow spare, because a second failure would otherwise stop them for minutes

**Status: current.**

While one member is away, as in every rebuild, a slow follower can set the cluster's pace. We compared the current rule with two that cost clients less.

- **Wait:** the log grows at the spare's pace, down to an eighth of its rate or 1.3 Mbit/s.
- **[A quarter](what-a-slow-spare-may-cost-quarter.patch):** clients give up at most a quarter of their rate. A slower spare is left to lag, and `LedgerlogFollowerLagging` fires.
- **[Never](what-a-slow-spare-may-cost-never.patch):** only the quorum sets the pace. `protocol.max_follower_lag = 0` does the same.

Five simulated replicas carry half of their capacity for 40 s. Then a fast follower loses power. Each cell gives the part of the load that was served in the last 10 s, and for how long the failure stopped writes.

| The slow links carry, of the load | Wait | A quarter | Never |
|---|---|---|---|
| One member is away, and one is at 85% | 76%; 1.5 s | 76%; 1.5 s | 99%; 10.6 s |
| 50% | 43%; 2.1 s | 99%; 45 s | 99%; 45 s |
| 25% | 15%; 3.9 s | 99%; 143 s | 99%; 143 s |
| None is away, and two are at 85% | 73%; 1.5 s | 74%; 2.5 s | 99%; 11.2 s |
| 50% | 42%; 1.5 s | 100%; 47 s | 100%; 47 s |
| 25% | 17%; 2.5 s | 99%; 149 s | 99%; 149 s |

Without waiting, the stop grows with the time for which the follower has been slow, and has no bound. Two faults of five are within P5, so **the default stays.**
Both other rules would also fail `TestSlowSparesSetASteadyPaceOrAreShownAsLagging`, which demands a spare at 25 and 35%.

The price is plain: a link at a quarter of the load holds the cluster to a sixth. An operator who prefers the rate has the setting.

If only the spare's *execution* is slow, waiting cost as much (83, 48 and 18% served), and this failure stopped writes for at most 0.4 s under all three rules. A commit does not need the spare's execution, and another follower confirms the answers.
Waiting then helps only if every fast follower fails. Not waiting in that case was not tried.

## Where waiting gained nothing

Waiting now ends sooner for a spare that is as good as failed: [one that does under 1.3 Mbit/s, or whose link is blocked](bugs/stall-blocked-spares-slow-a-new-primary.md).

That least pace at first applied only to the spare. Three runs of [the score](grey-score.md) then stalled with clients that hedge, and we took those for the intended price of waiting. A trace showed two faults instead:

- The slow voter also counted as one that had been away, for which no least pace applied. Once that limit began, writes queued, which kept up the overload that justified the limit.
- A voter near the least pace was first left to fall ten seconds behind, and was then waited for as soon as it crossed that pace.

| Rule | Of the four missing runs, still miss | The credit sweep |
|---|---|---|
| Hysteresis for the spare alone | 3 | not run |
| For every limit, once 3 s have shown the pace | 1 | not finished |
| And at once if its link is full | 0 | A spare with links at 10% was dropped. |
| **The same, but only below half of the least pace** | 0 | That point passes. |

Such a voter counts again once it stops lagging, or does twice the least pace. The rule was chosen on those four runs, so they are no fair test of it. [General rules](overload-needs-a-queue.md) have since replaced it.
