# In a bare quorum, a trial that could not pass still loaded the followers' full links

**Status: fixed.**

**How it showed.** A review of the tests found that `TestABareQuorumSendsNoTrialThatCannotPass` passed with only 5 of 40 random streams.
Both followers' inbound links are full, so no other primary would do better. Yet their trials sent each other probes of several packets, over links that every commit needs.

**Cause.** One packet had to show that a link has room. Under overload the queue empties now and then, so one of the repeated trials found it short, and went on to its next round.

**Fix.** Beacons between followers don't cross the primary's link, and the last 16 are a better sample than one packet. In a bare quorum, a follower whose beacons to another follower have queued fails its trial without sending anything.
Large pings already obeyed that rule.

**Test.** That test, unchanged, passes with 40 streams of 40. Without the fix it failed with 14 of 16.

**Cost.** If beacons between two followers of a bare quorum are delayed by over a heartbeat for any other reason, a primary with a thin link stays until a later trial. Jitter that lasts, and is that heavy, keeps it in office.
