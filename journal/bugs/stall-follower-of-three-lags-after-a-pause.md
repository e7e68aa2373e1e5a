# In a cluster of three with full links, a follower that has paused stays far behind, and the next failure stops writes for over ten seconds

**Status: partly fixed.**

**How it showed.** The promise check's `promises/long-overload` broke P5 with three replicas, at d22cf1e. A follower was paused for 13 s. Fourteen seconds after it woke, the other follower was killed,
and no write was acknowledged for 12.4 s. Writes then resumed by themselves, and nothing was lost. Status had said throughout that no replica may fail. The simulator gives 15.9 s.

**The cause.** The overload fills the follower's link with the log's growth, so the follower gains nothing on its backlog. The quorum then needs that follower, and waits for the whole backlog.
A cluster of three never slowed writes for its spare. A larger one left a returning spare only a quarter of its pace, so five replicas had the same bug once two had paused.

**The fix.** A voter that was away during an overload, and that the next failure would make the quorum need, slows writes the more the further it is behind (`returningSpareLimit` in `internal/replica/flow/credit.go`).
The log grows at three quarters of its pace while it needs 5 s, and at a quarter from about 8 s. A follower that is slow all the time still sets no pace in a cluster of three:
it is the one fault that such a cluster must bear without harm. A first version also applied without an overload. The grey sweep showed that a slow former primary then made a sound quorum refuse writes for good.

The links to a follower that lags must now prove only the backlog at which status would count it again, which is 2 s (`countedBacklog`). At 2.5 s, a small change of timing left `TestSparesThatReturnFarBehindCauseNoCliff` a spare short.

**The tests.** `TestWritesResumeSoonIfOneOfThreeFailsAfterAnotherHasPaused` and `TestWritesResumeSoonIfOneOfFiveFailsAfterTwoHavePaused` in the simulator, where the stop falls to about 6 s;
`TestWritesSlowForAReturningSpareOnlyWhileItIsFarBehind`; and the mutant `returning-spare-stays-far-behind`. `promises/long-overload` with three replicas passed with the final rule in its one run, at a load average of 120 to 230 on 32 cores, where the links may not have been full.
It passed twice with the first version, at load averages of about 130 and 50.

**The cost.** After such a pause, clients lose up to three quarters of the throughput. With full links, that lasts for about 6 s after a pause of 13 s, and for over a minute after a pause of 60 s. A longer pause costs the replica its seat, and this rule
then does not apply. A follower that catches up four times as fast as the log grows slows nothing. `max_follower_lag = 0` turns the rule off.

**What remains.** The backlog takes time to work off. With full links, a failure 1 s after a pause of 13 s stops writes for 13 s, and one 14 s after a pause of 30 s stops them for 21 s. A load just short of an overload gets no help. Status allows no failure meanwhile.
To prevent that, writes would have to all but stop while the follower is paused, and a paused follower looks like a dead one. One fault would then do the harm that now takes two, so that was not done.
`TestWritesResumeSoonIfOneOfThreeFailsJustAfterAnotherHasPaused` is expected to fail.
Its 13.2 s leave nothing to gain after the failure. The log grew at the link's full rate for the 13 s of the pause. A commit needs that follower to hold the whole log, and every peer reaches it through that one link.
So one second of waking leaves at least 12 s, where the test allows 10. Only slowing writes during the pause could help: to under three quarters for this pause, and to a sixth for one of a minute.

**Review.** An independent review found that the rule ended only once the follower was level. One that came back slow, or that kept stalling, never is. It then set the pace for good, long after the overload, and at as little as a quarter.
Now the help lasts for at most four times as long as the follower was away during the overload, and for at most four minutes. That is about what the slowest follower that is helped at all needs.
`TestWritesStopSlowingForAReturningSpareThatNeverBecomesLevel` fails without that bound. A follower that keeps pausing *during* an overload still slows writes after each pause, until the overload ends.

**Slowing writes during the pause was tried.** While a voter was silent and no spare worked, credit held the log to 60% of the overload's measured capacity. The marked test then passed, as it did at 25%.
The rule was not kept. It cannot tell a pause from a death, so one dead follower of three would cost an overloaded cluster 40% of its writes, although one follower must never set the pace.
By the arithmetic above, any fixed share also fails for a longer pause: 60% covers about 18 s.
