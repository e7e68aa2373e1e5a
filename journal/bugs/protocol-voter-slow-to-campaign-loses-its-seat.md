# A healthy voter behind one cut link lost its seat, because it was slow to campaign

**Status: fixed.**

**How it showed.** One seed in 3,600, with three members. The link between the primary and a follower was cut, and the primary vacated that follower's seat, although the third member could hear both.
When the third member then failed, the two healthy ones stalled until it returned. No write was lost.

**Cause.** A voter that does not hear the primary showed that it was alive only by polling to campaign. Its turn to campaign comes after its own election timeout, which jitter can triple. A slow replica waits two more timeouts,
and a failed election adds a backoff of up to ten. The primary waits for `vacate`, or for four of its *own* timeouts. So the bug needed a `vacate` of a few seconds, which the cluster file allows. The default of a minute hid it.

**Fix.** A voter that has not heard the primary for half of `vacate` polls once a heartbeat, whether or not its turn has come. Such a poll does not make the voter a rival candidate. The simulator's check was right, and is unchanged.

**Test.** `TestAVoterThatIsSlowToCampaignKeepsItsSeatBehindACutLink`, and the mutant `voter-polls-only-to-campaign`.

**Cost.** Those polls. No format or message changes.
