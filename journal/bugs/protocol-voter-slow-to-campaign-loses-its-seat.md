# A healthy voter behind one cut link lost its seat, because it was slow to campaign

**Status: fixed.**

**How it showed.** One seed in 3,600, with three members. The link between the primary and a follower was cut, and the primary vacated that follower's seat, although the third member could hear both.
When the third member then failed, the two healthy ones stalled until it returned. No write was lost.

**Cause.** A voter that does not hear the primary showed that it was alive only by polling to campaign. Its turn to campaign comes after its own election timeout, which jitter can triple. A slow replica waits two more timeouts,
and a failed election adds a backoff of up to ten. The primary waits for `vacate`, or for four of its *own* timeouts. So the bug needed a `vacate` of a few seconds, which the cluster file allows. The default of a minute hid it.

Another seed showed a sibling. The follower's answers and the primary's heartbeats were lost, but keepalives arrived. So the follower neither campaigned, nor learned that it counted as silent.

**Fix.** A voter that has had no heartbeat for half of `vacate`, keepalives aside, polls once a heartbeat, whether or not its turn has come. Such a poll does not make the voter a rival candidate. The simulator's check was right, and is unchanged.

**Tests.** `TestAVoterThatIsSlowToCampaignKeepsItsSeatBehindACutLink`, `TestAVoterThatHearsOnlyKeepalivesKeepsItsSeat`, and the mutant `voter-polls-only-to-campaign`.

**Cost.** Those polls. No format or message changes.
