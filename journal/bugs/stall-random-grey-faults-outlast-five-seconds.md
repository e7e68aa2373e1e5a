# With several grey faults at once, writes can fail for far longer than five seconds although a quorum is sound

**Status: partly fixed.** A review of the tests found that [the score of random faults](../grey-score.md) allows such runs, and that its limits fit only its own seeds.

**How it showed.** The score allows 8 of 150 runs to miss 5 s, and one to fail still after 35 s. New seeds gave 9 and 3, and at 71e1e28b they gave 8 and 2.

**Causes.** These are the eight.

| Seeds | Cause | Now |
|---|---|---|
| 2053, 2075, 2119 | Frames to the primary are lost, and a quiet gateway did not send its batch again. | [Fixed](stall-lost-forwards-depose-no-primary.md) |
| 2146 | A follower's pauses cut off every turn of its slow loop. The simulator's watchdog took each for a whole turn, so the follower seemed ready while it handled nothing. | Fixed in the simulator |
| 2007, 2111 | Every follower beyond the quorum is faulty. The best has a slow processor, and manages most of the load. Writes wait for it as the spare. | Open |
| 2068 | A follower with pauses of 380 ms sends its clients away, but then passes a trial of its link, and takes them back. A few writes fail until it is blamed again. | Open |
| 2067 | A slow follower carries its load for 13 s, until another begins to pull the log from its peers. It is then bypassed within 2 s. | Passes, by chance |

With `max_follower_lag = 0`, seeds 2007 and 2111 fail no late write. So the longest misses are [the price of keeping a spare](../what-a-slow-spare-may-cost.md), which is the documented exception to the bound.
In 2111 the spare keeps up until a replica whose link blocks large frames begins to pull from it, at 200 KB/s and in vain.

**What was tried, and not kept.**

- A slow follower told receivers to prefer other donors. The blocked replica gets nothing from any donor, and still asked the slow one. Late failures only fell from 698 to 465.
- A spare that had been too slow stayed so while its beacons were missing. That changed nothing in 2007, since writes wait for any fit spare that is within 10 s.

**Test.** `TestRandomGreyFaultsAreBypassedInTime` holds the seeds that have missed to the 5 s, and is expected to fail. Single runs are chaotic, so a change of timing can alter which of them fail.
`TestAFollowerThatFinishesNoTurnLosesItsClients` runs seed 2146. The score itself only guards against getting worse.

**Cost.** None beyond that of the fix for lost frames.

**Seed 2068, traced.** Of the test's eight seeds, 2007, 2111 and 2068 now miss, with 148, 771 and 4 late failures. In 2068 the pauses are blamed on the link, because
[a paused process seems idle](stall-stuttering-primary-is-replaced-late.md), and a trial of the link can then pass. Both rules on that page bring this seed within the bound.
So does a third: a gateway begins no trial while its loop keeps having turns of over 235 ms. No write of that seed then fails, where they had failed for 22.9 s.
None of the three helps 2007 or 2111. The third was not kept, because it has not been through the sweep and the score of grey faults.
