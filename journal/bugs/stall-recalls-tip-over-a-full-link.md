# Recalls tipped over a primary's link that just carried the load

**Status: fixed.** Found by the sweep of grey primaries, after f8143647 had allowed recalls in a busy cluster.

**How it showed.** With the primary's inbound link at 100% of the load, writes failed for 6.9 s. Before, none had.

**Cause.** A batch was recalled after about 60 ms, although writes then took 60 to 140 ms. The recalls added to the link's queue.

**Fix.** A recall waits for twice the latency of the gateway's last write, as TCP's tail loss probe waits for two round trips.

**Test.** `TestAGreyPrimaryIsReplacedWithinFiveSeconds`, with `-grey-sweep`.

**Cost.** After a slow write, the loss of the next is noticed later.
