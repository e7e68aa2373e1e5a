# With several grey faults at once, writes can fail for far longer than five seconds although a quorum is sound

**Status: open.** A review of the tests found that [the score of random faults](../grey-score.md) allows such runs, and that its limits fit only its own seeds.

**How it showed.** The score allows 8 of 150 runs to miss 5 s, and one to fail still after 35 s. New seeds gave 9 and 3.
In seed 2111, a minority of seven replicas is faulty, and writes still fail when the run ends after 40 s.

**Cause.** Not traced. Seed 2111 has followers whose execution hangs or is slow, and no change of view.

**What was tried.** The score's page lists the fixes that took the misses from 22 to 8. Nothing further was built.

**Test.** `TestRandomGreyFaultsAreBypassedInTime` holds five of the new seeds to the 5 s, and is expected to fail. Single runs are chaotic, so a change of timing can alter which of them fail.
The score itself only guards against getting worse.

**Cost.** None, since nothing has changed.
