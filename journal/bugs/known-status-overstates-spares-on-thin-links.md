# Status said that two replicas may fail, and when they did, no write was answered, because the remaining followers had thin links

**Status: partly fixed.**

**How it showed.** Two followers had links of 64 KiB/s. Status allowed two failures, after which entries committed but no client had an answer for a minute. The seeds had shown this, and
2e14c85 and 10065e7 had then taken the thin links out of them.

**Causes, and their fixes.**

1. A voter was judged by its backlog alone. Now it does not count while its replies to the stream have been an election timeout late in the last two seconds, and its pace is under
   `flow.MinSparePace`, 1.3 Mbit/s. A late reply shows that the link is full, so the pace is then the link's capacity. Nor does a voter count that has the fault `gateway`, or
   [whose round trips are too long for an election](stall-spare-ignores-links-between-followers.md). Writes are no longer slowed for a link that stays so thin.
2. The primary never expected an entry to take over 0.3 s, so it proposed batches that all committed just after their deadlines. That cap is gone.
3. A follower's acknowledgements waited behind its own forwarded writes. They now take the urgent connection while those writes are late.
4. With only a quorum left, the primary blamed its own links, and asked for one trial after another. None could pass, and each put 16 KiB on the link that commits needed. A trial that too few peers could answer is no longer sent.
5. [Polls filled the link](known-election-polls-flood-a-thin-link.md).
6. A follower sends little, so a thin link *out of* it, or between two followers, did not show until that follower was elected. Each pair of followers now times a packet train of 16 KiB
   every two seconds (`internal/health/capacity.go`), and a link that fails four times in a row is bad. One full packet goes first, so a very thin link never gets the train.
   A first version timed the train from when it was sent, and took slow processors for thin links. The time now runs from the reply to an empty probe.
7. A follower's time to catch up is measured on its link from the primary, but after a failover its backlog comes from another follower. So while their logs differ, the train must show a rate
   that would carry the difference in three seconds, up to 13 Mbit/s.

**Test.** `TestStatusKeepsItsWordBesideThinLinks`. With `-credit-sweep` it has 140 points, from 8 to 512 KiB/s in either direction, and the longest stop is about 3 s.
The seeds again thin the links into followers to between 8 and 128 KiB/s, whatever the window, and now also the urgent connection. Of 2,000 runs of that phase alone, 14 failed with
fixes 2, 3 and 5 only. With all five, none of 3,000 did. The first count includes thin outbound links, and the second does not. With fix 6 the seeds thin outbound links too, and 3,000 runs of that phase pass.
Fix 2 has `TestABatchIsRefusedIfEntriesTakeLongerThanItHasLeft`, fix 3 `TestAcknowledgementsOvertakeAFollowersForwardedWrites`, and fix 4 `TestABareQuorumSendsNoTrialThatCannotPass`.
Fix 6 has `TestStatusReliesOnNoThinLinkBetweenFollowers` and `TestStatusCountsOutAFollowerWhileItsOutboundLinkIsThin`, and fix 7 `TestStatusReliesOnNoLinkThatIsTooThinForAFollowersBacklog`.

**Cost.** A new field in the beacon, and `thin` in status. A follower that is paused for over 0.4 s under a light load does not count for the next two seconds.
Under overload, spares whose pace is very near 1.3 Mbit/s may be waited for and given up by turns, so that the rate of writes swings.
The trains take about 9 KB/s each way between each pair of followers, which is 105 KB/s in a cluster of five. They need no new message, and an older build echoes them.

## What remains

Fix 7 is only as good as a train of 16 KiB. It cannot tell rates above 13 Mbit/s apart, nor a link whose round trip is longer than about a third of the train's time. A backlog may need more than that link carries.
`TestStatusReliesOnNoDistantLinkThatIsTooThinForABacklog` shows it, and is expected to fail. Trains in proportion to the backlog would find such a link. They were not tried, since they would take bandwidth
from a follower that is already behind.

A shaper that lets a burst of 16 KiB pass at full speed also hides a thin link from the train.

**Review.** An independent review looked for links that are wrongly judged thin. In the simulator, slow processors and the loss of 1% of the frames lowered the count of spares about as often as they did before the trains.
When every round trip suddenly grows to 140 ms, status allows too few failures for 2.5 s, and then recovers. In a cluster of seven, the trains [cost spares on full links of 1.8 Mbit/s their place](known-slow-spares-swing-and-stop-counting.md).
Five idle real processes, on a machine with five runnable threads for each core, showed two spares in all of 534 answers.
