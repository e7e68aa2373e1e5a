# If a primary's link carries nearly all of the load, some writes are refused for about a second, later than the promised 5 s

**Status: open.**

**How it showed.** A finer sweep than `-grey-sweep` had 44 points, with links at 60 to 110% of the need. At two of them the primary served every write for 7 and 17 s.
Then it refused some writes, for about a second at most, and handed over. No write failed after that. The promise is that none fails after the fifth second.

**Cause.** Such a link's queue grows slowly, or only by chance. Nothing shows until the queue is 0.1 s long, and the progress monitor then waits 0.9 s before it asks for a trial.
Admission control can begin to refuse within that time.

**What was tried.** Refusals can begin a quarter of a second after the links are first late, so no quicker trial would be in time. Admission control was therefore made to keep its allowance for bursts
for the first 2.1 s of a long queue, unless it was already refusing. That ended every late failure at 65 points, but an overload of 1.5 times the capacity then had answers after 1.4 s.
With the queue also held under two target delays, those answers still took 0.9 s, where `TestAnOverloadedClusterWorksAtCapacityAndRefusesTheRestAtOnce` allows 0.67 s. With a bound that began at one target delay
and grew slowly, that test passed, and two of the points failed again. None of this was kept, because a mild overload is far commoner than this fault.

A handover at the first sign of a queue would change the primary in every burst. Finding the fault before there is a queue would take probes
that load the link all the time.

**Test.** `TestALinkThatNearlyCarriesTheLoadFailsNoLateWrite` in the simulator, which is expected to fail: `scripts/known-bugs -v stall-nearly-sufficient-link-is-noticed-late`.

Five of its 13 points fail: links at 74, 76, 77, 79 and 80% of the load, after 6, 9, 11, 17 and 18 s. The nearer the link is to the need, the later the queue forms.
