# After its clients had filled its link for a few seconds, a healthy replica refused all clients for ever

**Status: fixed.**

**How it showed.** One site's clients sent more than its link carried, for four seconds. Its replica took the fault `gateway`, and had failed 38 of 38 trials two minutes later.

**Cause.** The fault ended only when a trial beat the rate at which the link had failed by half. A link that was merely full cannot beat its own capacity.

**Fix.** Each failed trial halves the rate of the next, down to 1.5 times what the present load would need: the gateway's share of it, or for the fault `links` all of it.
So the fault ends with its cause, and stays while the link is too thin for the load. An idle cluster does not ease the fault `links`, because any link would then pass.

**Test.** `TestAReplicaServesAgainAfterASurgeHasFilledItsLink`.

**Cost.** If one site's clients keep sending more than its link carries, its replica may take them back and send them away again, at most about every 12 s.

A refusal of 3 to 9 s remained, and [was fixed later](stall-replica-refuses-clients-for-seconds-after-a-surge.md).
