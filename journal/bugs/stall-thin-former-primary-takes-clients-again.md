# A former primary with a thin link takes clients again once it has caught up, and their writes fail

**Status: open.**

**How it showed.** An independent review ran the simulator for 80 s after a single fault, where the sweeps end after 30 s. Of five replicas, the primary's outbound link falls to 55 KB/s.
It is replaced, and writes succeed again within 2 s. But 38 s after the fault began, writes that entered at that replica failed, against the promised 5 s. It showed in one of sixteen such runs.

**Cause.** The replica resigned because no quorum answered, and so no fault of its links was recorded. It then lagged, which kept clients away until it had caught up.
Its link was still too thin to forward their writes. The check for a slow gateway needs late writes as evidence, and so sent the clients away only 2.3 s later. No write failed in the rest of the run.

**What remains.** No fix has been tried. A replica could have to pass a trial before it takes clients after lagging, but that would delay the return of every sound replica too.
Stop a replica whose link is faulty. No acknowledged write is lost.

**Test.** `TestAFormerPrimaryWithAThinLinkFailsNoWritesOnceItHasCaughtUp` is expected to fail.

**Cost.** None, since nothing has changed.
