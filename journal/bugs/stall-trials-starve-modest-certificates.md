# Under a flood on links that a site shares, the progress monitor's trials made the cluster refuse modest certificates' writes, again and again

**Status: fixed.**

**How it showed.** In `noisy-neighbour`, certificates that asked for less than their share lost over a thousand attempts, some of them eight seconds
into the flood.

**Cause.** Each trial sent one and a half times the primary's rate, for 0.2 s, over links that were already full. Trials recur for as long as the overload lasts.

**Fix.** Where links may be full, a trial begins with a *pilot* of an eighth of its bytes, and ends there unless the pilot keeps up. A link that carries no more than
the primary's rate cannot pass the pilot. One probe of the pilot goes ahead of the rest, because on a link with a tenth of the rate even the pilot held up acknowledgements.
In the simulator the worst second's goodput rose from 58% to 93%, and no modest attempt is lost after the first two seconds.

A design without trials was considered, and not built: a primary whose links stay late hands over, and nobody tries again for a minute if the next does no better.
That design changes the primary in every overload of the links. It would also leave a grey primary in place for the minute after an overload.

**Tests.** `TestAFloodOnSharedLinksCostsModestCertificatesNothing` in the simulator, `TestATrialOnAFullLinkEndsWithItsPilot` in `internal/replica/health`, and `noisy-neighbour` in the lab.

**Cost.** A trial that passes takes two more round trips. A full link still gets the pilots, which are about 5% of what the primary sends to each follower: only a probe can tell which end of a link is full.
Once a quorum has passed the pilot, the whole train goes to every peer, also over a link that failed. A trial for another reason than slow links has no pilot.
During an upgrade, a follower of an older build sends whole trains, up to three times as often as before.

The loss in a flood's first two seconds is [another bug](known-flood-refuses-modest-writes-at-first.md).

**Review.** An independent review found that [jitter alone can fail a pilot](stall-jitter-fails-every-pilot.md).
