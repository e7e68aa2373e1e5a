# Status said that two replicas may fail, and when they did, no write was answered, because the remaining followers had thin links

**Status: fixed.** [Canaries](../spares-need-evidence.md) have replaced the trains of fixes 6 to 11, and see through a shaper's burst up to [a limit](#the-limit) that no probe can remove.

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
   every two seconds, and a link that fails four times in a row is bad. One full packet goes first, so a very thin link never gets the train.
   A first version timed the train from when it was sent, and took slow processors for thin links. The time now runs from the reply to an empty probe.
7. A follower's time to catch up is measured on its link from the primary, but after a failover its backlog comes from another follower. So while their logs differ, the train must show a rate
   that would carry the difference in three seconds. At first that was asked only up to 13 Mbit/s, and only of a follower more than 0.4 s behind.
8. The train was also allowed three round trips, and time for jitter, so a distant link passed whatever its rate. A backlog now gets no allowance: the train must prove its rate, for 3.5 s, and a rate
   that it is too short to prove counts as too slow. The train has shrunk to 12 KiB, which fits in TCP's initial window, so distance does not slow it. The replicas' trains are spaced differently, so that they seldom meet on one link.
   A backlog was also sized at the peer's pace when the testing replica itself was behind, and is now sized at the pace of whichever is behind (`TestABacklogIsSizedAtThePaceOfTheFollowerThatIsBehind`).
9. On real connections, the empty probe shared a TLS record with nearly all of the train, and so arrived with its end. The simulator has no records, and hid that. Each probe now ends its record.
10. Trains that followed each other at once delayed the beacons, and that jitter then excused the trains. The jitter is now taken before such a run.
11. Each link was judged alone, though a new primary may have to send two backlogs over one link. A follower that several others trail now tests those links itself, and sends their trains together, so that
    they share whatever the backlogs would. A link that serves frames in order passes each train at its full rate, so a train's wait counts too, if it began just as another ended. (Counting every wait took slow processors for shared links.)
    Links that are not busy also get their trains together, so that those results hold when followers first fall behind.
    To ask every link for the sum of the backlogs was tried first. It counted out the very spares that writes are slowed for, since a follower whose own link is full shows a train only half of its pace.

**Test.** `TestStatusKeepsItsWordBesideThinLinks`. With `-credit-sweep` it has 140 points, from 8 to 512 KiB/s in either direction, and the longest stop is about 3 s.
The seeds again thin the links into followers to between 8 and 128 KiB/s, whatever the window, and now also the urgent connection. Of 2,000 runs of that phase alone, 14 failed with
fixes 2, 3 and 5 only. With all five, none of 3,000 did. The first count includes thin outbound links, and the second does not. With fix 6 the seeds thin outbound links too, and 3,000 runs of that phase pass.
Fix 2 has `TestABatchIsRefusedIfEntriesTakeLongerThanItHasLeft`, fix 3 `TestAcknowledgementsOvertakeAFollowersForwardedWrites`, and fix 4 `TestABareQuorumSendsNoTrialThatCannotPass`.
Fix 6 has `TestStatusReliesOnNoThinLinkBetweenFollowers` and `TestStatusCountsOutAFollowerWhileItsOutboundLinkIsThin`, and fix 7 `TestStatusReliesOnNoLinkThatIsTooThinForAFollowersBacklog`.
Fix 8 has `TestStatusReliesOnNoDistantLinkThatIsTooThinForABacklog` and `TestALinkMustProveTheRateThatABacklogNeeds`, and fix 9 `TestAnEmptyPartEndsTheRecord`. Without fix 10, the test of an outbound link fails at 128 KiB/s.
Fix 11 has `TestStatusReliesOnNoLinkThatTwoBacklogsMustShare`, `TestStatusReliesOnNoLinkThatTheBacklogsOfLowerSlotsMustShare` and `TestCanariesThatGoTogetherShowALinkThatBacklogsShare`.

**Cost.** A new field in the beacon, and `thin` in status. A follower that is paused for over 0.4 s under a light load does not count for the next two seconds.
Under overload, spares whose pace is very near 1.3 Mbit/s may be waited for and given up by turns, so that the rate of writes swings.
The trains take about 7 KB/s each way between each pair of followers, which is 82 KB/s in a cluster of five. They need no new message, and an older build echoes them.
A follower whose backlog is over 43 MB does not count, and status blames its links. Below that, a noisy machine can fail a train that has only 2 or 3 ms, and status then allows too few failures for some seconds.
The lab's `lagging-spare` showed that on a loaded machine, and passed.
While several followers trail, a link may be tested from both ends, and a doubtful link brings trains to the others too. Trailing followers with lower slots have no earlier result to rely on, so status may count them again later than it did.
A follower's trains to its other peers share its own link, which must therefore carry up to 1.3 Mbit/s for each. That was so before only when the tests happened to coincide.

## The limit

A shaper that lets a burst of 12 KiB pass at full speed hid a thin link from the train. So did a pause at either end, which makes the probes arrive together.
`TestStatusReliesOnNoThinLinkThatPassesBursts` shows the shaper, and passes with canaries. A burst of more than a sixty-fourth of the backlog can still hide a link. Two attempts came before the canaries.

**An attempt that failed.** While an end of a link was behind, untimed probes, a *preamble*, went just before the train to empty the shaper's token bucket. The preamble grew in steps from 48 KiB,
and a link that held one for a second was thin at once. The marked test passed with each of these variants, and none was kept:

| The preamble | What went wrong |
|---|---|
| A 16th of the backlog, before every train | It found buckets of up to 128 KiB, but not of 256 KiB. Of 49 bounded points of the sweep of slow spares, 5 failed, by an unsteady rate or a lost spare. |
| A 32nd of a backlog of over 1.5 MiB. A pass held for 30 s, or until the backlog doubled. | All bounded points and 1,000 seeds passed, but `TestSparesThatReturnFarBehindCauseNoCliff` failed. With no shaper anywhere, two followers that returned on full links counted again at least 8 s later than before, and writes were about 5% slower meanwhile. |
| The same, with twice the time for the train behind it, or with none for a follower that lags, or both | That test still failed. Where followers that lag got none, status counted the spares, and then counted them out again for some seconds. |
| The second variant, with none for a follower that needs over 1.75 s | That test still failed, and a bucket of 32 KiB on a link with a quarter of the capacity went unnoticed. |
| The second variant, with none for a follower that lags, and 2 s before a retry | The same two failures. |

The likely cause is that a follower which is behind often has a full link. A preamble shares that link with the primary's stream and with other followers' preambles, so a sound link looks shaped,
and each retry keeps the follower behind for longer. So the attempt delayed real spares in order to find only shallow buckets.

No probe that is shorter than the backlog can close the gap: until its bucket is empty, a shaped link behaves exactly as a fast one. To send the whole backlog would double it. To count out every follower
that is behind would leave no spare for writes to be slowed for.

**A second attempt that failed** measured each link's sustained rate while neither end was behind, and kept the result. Once the log grew by 512 KiB/s, each pair of followers timed a *long train* of 132 KiB every 30 s.
A link counted as shaped if the train's last 48 KiB were slow three times in a row, beyond two round trips for TCP's slow start. Such a link was thin while its backlog would take over 3.5 s at the measured rate.
Besides the marked test, eleven variations of it changed the bucket, the rates, the slots and the start of the overload.

| What "slow" was compared with | Result |
|---|---|
| A quarter of the rate of the same train's first 12 KiB | The marked test failed. The trains of several followers shared one bucket, so most were slow from the start. |
| The same, but a train with a slow start was repeated | The marked test and the simulator's other tests passed. Six variations failed, four of them with the same bucket of 32 KiB. |
| Half of the rate of the last short train, with the long trains sent together | The marked test and 23 points of the sweep of slow spares passed. Three variations failed. In one, the long trains seem to have slowed the short ones too. |
| Half of the best rate so far | The marked test passed, and so did every variation but those with buckets of 128 and 256 KiB. In seven clusters with slow links and no shaper, no spare was lost, and at most 1.5% fewer writes committed. |

The last variant was not kept, because **it caused this very bug where there had been none.** Take shapers of 32 KiB/s with buckets of 64 KiB into two followers, and a load of 1.1 MB/s that the primary's links carry easily.
Nobody is behind, and status says that two may fail. If two do, and the load is light from then on, writes stop for 0.43 s. With long trains they stopped for over 5 s, at each of four moments that were tried,
and with shapers of 64 KiB/s for up to 4.7 s. The trains had emptied the buckets, and their rest still filled the links that the new primary needed.

Counting a link as bad once it had held a long train for 250 ms did not mend that. Status was still wrong at three moments of six, and it allowed too few failures in up to 10% of its answers with no shaper anywhere.
A train that keeps only a few probes in flight would not fill the link, but its rate would depend on the round trip, so a distant link would look shaped. That was not built.
No variant ran on real connections, nor through the seeds or the whole sweep.

So a probe that empties a bucket uses up what a quick failover needs, and it still misses any deeper bucket. What is left is to let the operator state each link's rate, which would be a new setting.

**Review.** An independent review looked for links that are wrongly judged thin. In the simulator, slow processors and the loss of 1% of the frames lowered the count of spares about as often as they did before the trains.
When every round trip suddenly grows to 140 ms, status allows too few failures for 2.5 s, and then recovers. In a cluster of seven, the trains [cost spares on full links of 1.8 Mbit/s their place](known-slow-spares-swing-and-stop-counting.md).
Five idle real processes, on a machine with five runnable threads for each core, showed two spares in all of 534 answers.
A second review made fix 11. It found no fault in fix 9, under the race detector or in an upgrade from the build before it.
