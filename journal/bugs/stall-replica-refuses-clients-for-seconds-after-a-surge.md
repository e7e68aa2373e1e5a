# A replica refuses clients for up to 9 s after a surge has filled its link

**Status: open.**

**How it showed.** It remained after [the fix for a lasting refusal](stall-replica-refuses-clients-for-ever-after-a-surge.md). The promise is that all is served within 5 s of a surge. The other replicas serve meanwhile.

**Cause.** The replica serves again only once a trial of its link has passed. Trials are 3 s apart, and the first ones ask for more than the link carries.

**Fix to try.** Repeat a failed trial sooner while its rate is still being halved.

**Test.** `TestAReplicaServesWithinFiveSecondsOfASurgeThatFilledItsLink`, in `internal/testing/sim`, is marked as expected to fail.

**Cost.** None yet.
