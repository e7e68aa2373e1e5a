# A former primary with a thin link takes clients again once it has caught up, and their writes fail

**Status: fixed.**

**How it showed.** An independent review ran the simulator for 80 s after a single fault, where the sweeps end after 30 s. Of five replicas, the primary's outbound link falls to 55 KB/s.
It is replaced, and writes succeed again within 2 s. But 38 s after the fault began, writes that entered at that replica failed, against the promised 5 s. It showed in one of sixteen such runs.

**Cause.** The replica resigned because no quorum answered, and so no fault of its links was recorded. It then lagged, which kept clients away until it had caught up.
Its link was still too thin to forward their writes. The check for a slow gateway needs late writes as evidence, and so sent the clients away only 2.3 s later. No write failed in the rest of the run.

**Fix.** A former primary with no recorded fault runs a gateway's trial 3 s after it first follows another, and turns clients away if it fails.
And every such trial is for at least the gateway's share of the present load. Before, a replica that lagged saw few commits, and eased its trial until the thin link passed.

That fix first measured the load by the replica's own commits, and so held only by luck: after a change of timing, a lagging replica saw no commit for a second, and passed a trial for zero bytes a second. The load now comes from the primary's beacons too.

**Test.** `TestAFormerPrimaryWithAThinLinkFailsNoWritesOnceItHasCaughtUp`.

**Cost.** One trial after each change of primary: 0.2 s of one gateway's traffic.
