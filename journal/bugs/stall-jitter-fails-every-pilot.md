# Jitter alone fails a trial's pilot, so a mended gateway went on refusing clients, and under heavy jitter a primary with a thin link is not replaced

**Status: partly fixed.**

**How it showed.** An independent review of [pilots](stall-trials-starve-modest-certificates.md) gave every frame in the simulator a random delay. At a mean of 10 ms, a gateway whose link was sound again
refused clients for 25 s. From 18 ms it mostly still did after a minute. At 40 ms, no follower passed a trial, so a primary with half the link that it needed stayed.
Without pilots, each case ended within 4 s.

**Cause.** A pilot is allowed 31 ms beyond the usual round trip, where a whole train has 200 ms. Every reply must be in time.

**Fix.** A gateway's pilot gets four times the jitter of its link to the primary, up to 200 ms more. The whole train still decides the trial.

**Cost.** A gateway whose link is full and also jitters may send a whole train every 3 s, as it did before there were pilots.

**What remains.** A follower's trial for the primary's job gets no such time. A queue on a full link looks like jitter too, so the same rule would let whole trains back onto flooded links,
which is the commoner case. That trial needs only a quorum, and passed in time with a mean delay of 30 ms. An old primary's test of its own links has the same limit, and status calls that replica degraded until it passes.

**Tests.** `TestAMendedGatewayServesAgainDespiteJitter` in the simulator. `TestAGreyPrimaryIsReplacedDespiteHeavyJitter` is expected to fail: `scripts/known-bugs -v stall-jitter-fails-every-pilot`.
