# A primary with a thin link was never replaced while the cluster had only a bare quorum

**Status: partly fixed.**

**How it showed.** A reading of the code raised the suspicion, and the simulator confirmed it. With all the members down that may be, the primary's outbound link falls to half of the need.
Writes failed for as long as the fault lasted, although the same replicas carry the load under any other primary.

**Cause.** A trial for slow links did not count the primary, so in a bare quorum no trial could pass. Nor could a successor have won without the primary's vote, which counts only once the successor has the whole log.

**Fix.** If there are too few other voters, the primary counts, and need only receive. It answers each probe with an empty receipt that says when the probe arrived.
That test is easier, and at the usual margin an overloaded bare quorum changed its primary. So the margin is applied twice, and the successor's links must be 2.25 times as fast.
Overload also comes in waves, so once the links have long been late, the rate to beat is at least the average of the last 1.8 s.
A handover in a bare quorum also waits until some follower has the whole log, since until then only the old primary could be elected.

**Tests.** `TestAGreyPrimaryOfABareQuorumIsReplaced` and `TestOverloadChangesNoPrimaryOfABareQuorum` in the simulator, and `TestATroughInAnOverloadDeposesNoPrimary` in `internal/replica/health`.

**Cost.** One new field in a probe. An older build sends no receipt, and so stays primary as before. The backlog must cross the thin link first: at a tenth of the need, writes failed for about 15 s.
If the backlog reaches no follower at all, they fail until the link is mended or another member returns.
No quorum is sound here, so the bound of 5 s does not apply.

**Review.** An independent review found that the wait was at first for the named successor alone, and for every entry to commit. If large frames to one of two followers were lost, it never ended,
although the other follower had the whole log. That had stopped writes for 1.6 s before there was a wait, and does again. `TestAHandoverInABareQuorumEndsOnceAnyFollowerHasTheLog` shows it.

**A second flaw in the wait.** Seeds 3125 and 9659 found that the wait also applied where the quorum only seemed bare. The primary heard one of its two followers, and its entries reached neither.
The two were a sound quorum. But the successor still answered keepalives, so the primary waited, and refused every write, until keepalives lapsed after 25 election timeouts. Jitter lengthens those timeouts.
If only large frames were lost, heartbeats still passed, and the wait never ended. The wait now ends once the successor has received no new entry for 2 s.
`TestAHandoverEndsWhenEntriesStopReachingTheSuccessor` shows both cases. With these faults on 200 random plans, the check of progress failed 69 times before, and never after.
The cost: in a quorum that really is bare, a primary whose link needs over 2 s for one message now resigns too soon, and is elected again.
A stream that trickled [still prolonged the wait](stall-handover-waits-for-a-trickle.md), although the silent members were sound. That is fixed too.

**Heartbeats behind the backlog.** On a link of 40 KB/s the backlog took 17 s to cross, and all that time the primary queued heartbeats behind it. After the handover its acknowledgements waited 2.5 s behind those.
The successor therefore doubted its own links, and the trials that it asked for filled the thin link again, so writes still failed 29 s after the fault began. During a handover, a stream that is over an election timeout behind
now gets a heartbeat only every 200 ms. `TestAPrimaryOfABareQuorumWithAVeryThinLinkIsReplaced` shows it. The cost: if that stream's last entries are lost, the primary learns of it up to 150 ms later.

**A review of that change.** An independent review found two flaws in it, since it at first sent no heartbeats at all while entries arrived. Both are fixed, so the change was kept.

- If the backlog was lost with its connection, the primary noticed a second late. That was half of the time that a handover allows a stream, so at 30% of the need the handover failed, and writes stopped for 5.5 s instead of 2.5 s.
  They now stop for 2.6 s. `TestAHandoverSoonNoticesThatItsBacklogWasLost` shows it.
- The pause before the old primary's own trial ran out during a long handover. The link was now empty when the handover ended, so the pilot passed, and the whole train delayed the first acknowledgements to the successor.
  The successor then doubted its links and asked for trials, whose probes kept the doubt alive. With three replicas at 29 to 31 KB/s, some writes failed every 6 s in 15 of 36 runs, against 2 before the change.
  After a handover of over 3 s the pause now begins anew, and none of the 36 runs does so. `TestAnOldPrimarysTrialDoesNotDisturbItsSuccessor` shows it. The cost: such a replica is found sound again up to 3 s later.

With five replicas at 35 to 40 KB/s, the handover ends 2 to 4 s sooner than with every heartbeat. At 40 KB/s it takes 19 to 24 s, depending on the moment of the fault.
A graceful stop, or a follower's slow disk, in the middle of a handover showed no new kind of stall.
But if the successor's disk is slow for 3 s, [the old primary's gateway](stall-thin-former-primary-takes-clients-again.md) often fails writes later, for up to 16 s: in 10 of 16 runs, against 9 before these changes, and in none if clients avoid that gateway.

A second review ran 48 handovers with and without those two repairs, with links at 15 to 50% of the need. In some the connection was reset, the link was mended, or the successor's link became thin in its turn.
The repairs held. They shortened the stall after 11 of the 12 resets, and brought no new stall.

**Elected again and again.** A primary that resigned too soon was elected again, since it had the longest log. Each new view waited behind the last view's copy of the backlog, delivered nothing for 2 s, and was handed over in vain.
That went on for the two minutes that were tried, even without load, and on links of up to 600 kbit/s. Traces showed four causes. The fixes are in `internal/consensus/vsr/barequorum.go`, but for the second.

| Cause | Fix |
|---|---|
| A stream shows progress only as whole messages arrive, and a backlog was sent again in messages of 512 KiB. | In a bare quorum, a message joins at most 8 KiB of entries. |
| The handover [counted on an unheard member](stall-handover-waits-for-a-trickle.md) that had restarted, and had no vote. | Beacons say which members have no vote. |
| One large entry can still take over 2 s, and keepalives lapse after 30 s. Nothing ended the cycle once it had begun. | To be elected again shows that the quorum needs this log. Such a primary waits for its stream for as long as keepalives last. |
| Every follower's copy of the backlog shared the link, although only the successor's is needed. | While all streams queue, entries wait in the log. During the handover only the successor gets them. |

| Test | Before | After, with 16 random streams |
|---|---|---|
| `TestABareQuorumRecoversFromABacklogLostOnAVeryThinLink` | Writes failed for over 50 s. | 5 s |
| `TestABareQuorumRecoversBesideAnUnheardMemberWithoutAVote` | With the first two fixes alone, 5 streams of 6 had not recovered after 40 s. | 17 to 21 s |
| `TestABareQuorumRecoversFromABacklogThatOutlastsKeepalives` | With those two, 1 of 6 had not after two minutes. | All recover. |
| `TestAPrimaryOfABareQuorumWithAVeryThinLinkIsReplaced`, at 40 KB/s | With those two, 18 to 28 s, where 20 s is allowed. | 12 to 17 s |

Three other ways failed. Keepalives that last while entries arrive did not help at 25 KB/s. A new primary that waits with no bound could do so beside a sound quorum.
And the other followers were at first sent the withheld entries as soon as the successor had them all. Those copies then delayed the old primary's acknowledgements for 13 s.

The cost: a bare quorum catches up in more and smaller messages. While all its streams queue, each is idle for a round trip between two bursts.
A primary that is elected again, and whose entries then reach nobody, keeps its office for up to 30 s and not 2, unless it learns that the others could elect without it.

**What remains.** Writes still stop until one copy of the backlog has crossed the link.
And at this load a follower's acknowledgements, hashes and beacons take about 37 KB/s. On a slower link some writes may fail after the handover too, whoever leads.
At 35 KB/s that happened with 3 streams of 16. `TestTrialsEndAfterAHandoverOnAVeryThinLink` is expected to fail.

**A follower with a thin link** also failed writes in a bare quorum, with or without the changes above. The primary told a follower to send its clients away only while a quorum's links were on time, and here that follower is part of every quorum.
So it stayed ready, and some of its clients' writes failed for as long as its link could not carry them. With a link of a fifth of the load they still failed after 30 s. None failed if clients avoided that replica, and none after 1.5 s if every member ran.
That is fixed, since [one rule](../judge-the-primary-by-its-service.md) now counts only live followers: `TestAThinFollowerOfABareQuorumSendsItsClientsAway`.
A former primary also no longer tests whether it could lead while only a quorum runs, so it stays degraded until another member returns.

**The remainder at 35 KB/s, traced.** One of the marked test's five runs fails. Its first handover ends with the same primary elected again, and the second succeeds. The successor then finds its links slow,
since every commit needs the old primary's acknowledgement. It asks for 13 trials in 18 s, and each fails at its first packet. Two fixes were built, and neither was kept.

- In a bare quorum, the pause between trials doubled with each trial. Writes failed for 46.0 s, against 45.8 s. So the trials are a symptom, and the link is full without them.
- [Heartbeats, keepalives and beacons were spaced out on a late link](known-election-polls-flood-a-thin-link.md). With beacons spaced by the round trip, three runs failed, each to its end at 50 s.
  With each beacon waiting for the echo of the last, all five passed. That page says what this rule still needs.
