# `status --safe-to-stop` counted a replica whose event loop had just hung

**Status: fixed.** It remained of [the fix for a frozen process](operator-safe-to-stop-counts-a-frozen-replica.md).

**How it showed.** The loop of one replica of three hung, while the rest of its process ran. Until its peers noticed, another replica was called safe to stop.

**Cause.** A replica answers a request for status from the last report that its loop published, so its answer is no evidence that the loop still runs.

**Fix.** Since e9ccb281 the command counts a replica only if the replica also answers a linearizable read, which its loop must serve. That fix was made for a replica that had just been cut off.
This bug's marked test went on failing, because it judged the reports alone, as the command no longer does. The column `SAFE TO STOP` still comes from the reports.

**Test.** `TestAReplicaWhoseLoopHasJustHungConfirmsNoLayout` shows that the read fails, and `TestNoReplicaIsSafeToStopBesideOneThatHasJustBeenCutOff` that the command then refuses.

**Cost.** None.
