# A primary starved one follower that commits did not need, and that follower held reads past their deadlines

**Status: fixed.** 862f73da has the bug too.

**How it showed.** [The outside checker](../checks/cards-parties-and-import.md#why-served-failed) failed the rule `served` with `-seed 71010 -fronts -only thin-to-two,thin-tangle`.
The primary's link to one follower carried 250 kB/s of a log of 1.3 MB/s. The other members had good links to that follower, which lagged for nine seconds.

**Cause.** There were two.

- The primary suspected its links only if most followers were late, or if commits waited. It still had a quorum and a spare, so it stayed.
- A read waited for execution for 1.2 s, whatever its own deadline.

**Fix.**

- A sound voter is *starved* once its link from the primary has carried under two thirds of the log for 0.9 s. The primary then asks for a trial with a spare, which the follower must be part of, and hands over to whoever passes.
  The former primary keeps the fault `links` until its link to that follower passes a trial. So it is no reason for another handover, and it is not chosen again for being nearest.
- A replica whose reads are late refuses a read as `NOT_READY` once half of its time has gone. The caller can then ask another replica.

No message changes. A trial can ask only for a quorum and a spare, which are all of a successor's other followers only with up to five members. With seven, the primary stays and the follower refuses reads.
So it does if its link carries over two thirds of the log, or if every link to it is thin.

| Other options | Why not |
|---|---|
| Only refuse in time | The follower's clients would go unserved, although another primary could serve them all. |
| Forward the reads, or fetch entries from another follower | Both change the protocol, and the results of the follower's writes would still cross the thin link. |
| A trial that every member must pass | If the links back to the primary are thin too, nobody passes. |

**Tests.** `TestAPrimaryThatStarvesOneFollowerMakesWayForOneThatServesIt` and `TestAFollowerThatNoPrimaryCanServeRefusesReadsInTime`, in the simulator. Each catches a mutant without its rule.
The checker's seed fixes the faults and not their timing: one run of 14 episodes passed before the fix too.
After the fix it passed 16 episodes on five cores of its own. Before that run, it had failed `served` in 9 of 12 episodes at a load average of 200 to 290 on 14 cores, where the median call took 135 to 571 ms.
The sweeps of grey followers, of spares behind thin links and the score passed.
`TestAReplicaThatSaysReadyAnswersReads` and `TestOnlyADiskThatKeepsFallingBehindSendsClientsAway` made a follower lag by thinning only the primary's link, which a handover now mends. They thin every link to it instead, and assert the same.

**Cost.** While every link to a follower is thin, each other follower runs a trial every 3 s. It ends at its first late round.
