# A primary stays if the only follower that it hears has fallen behind on a thin link

**Status: fixed.**

**How it showed.** The simulator showed it beside [the handover that waited for a trickle](stall-handover-waits-for-a-trickle.md). Of three replicas, the primary's link to one follower falls to a tenth of the need.
A second later, nothing from the other follower reaches the primary. The two followers are sound and connected, but writes still failed 14 s later, when the run ended.
With five replicas, one thin link and two followers unheard, writes failed for up to 4 s after the second fault.

**Cause.** The primary finds that its links are slow, and looks for a successor. The follower that it hears lags, and so is not eligible. The other cannot answer a request for a trial.
That other still gets heartbeats, so it does not campaign. A primary resigns without a successor only if it is cut off from a whole quorum.

**Fix.** A follower that lags may succeed a failing primary, if it reaches more members than that primary does. It must still pass its trial.
And the primary no longer waits 2.7 s for a lagging follower to catch up, if the others reach the member that it misses.

**Test.** `TestAPrimaryThatHearsOnlyALaggingFollowerIsReplaced`.

**Cost.** The named successor lacks part of the log, so the follower with the longest log is elected, and that one has passed no trial.
