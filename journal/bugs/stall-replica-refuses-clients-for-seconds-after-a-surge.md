# A replica refused clients for up to 9 s after a surge had filled its link

**Status: fixed.**

**How it showed.** It remained after [the fix for a lasting refusal](stall-replica-refuses-clients-for-ever-after-a-surge.md). The promise is that all is served within 5 s of a surge. The other replicas served meanwhile.

**Cause.** The replica serves again only once a trial of its link has passed. The first trials ask for more than the link carries, and each failure halves the rate. Trials were 3 s apart, although a failure says nothing of a lower rate.

**Fix.** A gateway's trial that asks for clearly less than the last one waits only 0.2 s, for the late round to drain.

**Test.** `TestAReplicaServesWithinFiveSecondsOfASurgeThatFilledItsLink`, in `internal/testing/sim`, fails without the fix.

**Cost.** The same trials go sooner. A gateway that fills its link again within 12 s still waits 12 s for its next trial, which damps flapping.
