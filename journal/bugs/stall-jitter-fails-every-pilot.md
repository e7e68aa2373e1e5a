# Jitter alone fails a trial's pilot, so a mended gateway went on refusing clients, and under heavy jitter a primary with a thin link was not replaced

**Status: partly fixed.**

**How it showed.** An independent review of [pilots](stall-trials-starve-modest-certificates.md) gave every frame in the simulator a random delay. At a mean of 10 ms, a gateway whose link was sound again
refused clients for 25 s. From 18 ms it mostly still did after a minute. At 40 ms, no follower passed a trial, so a primary with half the link that it needed stayed.
Without pilots, each case ended within 4 s.

**Cause.** A pilot is allowed 31 ms beyond the usual round trip, where a whole train has 200 ms. Every reply must be in time.

**Fix.** A gateway's pilot gets four times the jitter of its link to the primary, up to 200 ms more. The whole train still decides the trial.

A trial for the primary's job cannot always have that time, because a queue on a full link looks like jitter too. It gets the time on other evidence of a fault:
the cluster commits clearly less than it lately did. An old primary's test of its own links needs only round trips that vary by more than the pilot lasts.
The whole train is then longer by as much, at the same rate. If it fails, the next waits for 3 s, and the pause doubles up to a minute.
A first version asked only for heavy jitter. At a mean of 60 ms it deposed sound primaries, whose links seem late. A bare quorum gets no extra time, since its commits need every link.

**Cost.** A gateway whose link is full and also jitters may send a whole train every 3 s, as it did before there were pilots. If links jitter and commits have clearly slowed, each follower may send
a train of up to 0.4 s over full links: at most five in the first minute, and then one a minute.

**Since then,** [trials use canaries](../judge-the-primary-by-its-service.md), and their early rounds take the pilot's place. The extra time also ends as the memory of the higher rate fades, about 20 s after commits have halved.

**What remains.** A primary whose link falls to half of the need is mostly replaced in about 3 s, at a mean delay of up to 60 ms. If the link keeps 85%, or if the load rises to meet a thin link, commits do not slow clearly.
From a mean of 25 ms, the handover is then late, or does not come.
From about 45 ms, admission control also refuses a write with a deadline of a second now and then, with no other fault. It did so before this fix.

**Review.** A second version also gave the extra time once writes had been refused for 2.7 s under heavy jitter, which replaced such a primary in 6 to 14 s. An independent review found that this brought back
[the harm to floods](stall-trials-starve-modest-certificates.md), which need no faulty link. At a mean of 40 ms, modest certificates lost 3,500 and 8,400 attempts in 20 s, against under 200, and one second's goodput fell to 15%.
That part was undone. `TestTrialsSpareAFloodedLinkThatJitters` failed with it.

**Tests.** `TestAMendedGatewayServesAgainDespiteJitter`, `TestJitterDoesNotKeepAPrimaryWithHalfTheLinkItNeeds` and `TestHeavyJitterAloneChangesNoPrimary` in the simulator, and `TestTrialsAllowForJitterOnlyJustAfterCommitsHaveSlowed`.
`TestASlightlyThinPrimaryIsReplacedInTimeDespiteHeavyJitter` is expected to fail. So is `TestAGreyPrimaryIsReplacedDespiteHeavyJitter`, whose primary is now replaced in time, but which still fails a late write in four of its eight runs:
`scripts/known-bugs -v stall-jitter-fails-every-pilot`.

A trace of the handovers separates the two tests. At 85% of the need there is none in 15 s. At 50% each run has exactly one, and the last writes fail 7 to 14 s after the fault began, under the new primary.
