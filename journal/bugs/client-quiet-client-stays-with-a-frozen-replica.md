# After a call with a short deadline, a quiet Go client stayed with a frozen replica for the whole of its next call

**Status: fixed.**

**How it showed.** An independent review mixed hurried and patient calls with random faults, on a simulated clock, in a cluster whose history expires. In 9 of 1,800 rounds, a write took over 5 s, or was refused
at its deadline of 20 s, although three replicas were sound. Nothing was lost or paid twice.

**Cause.** Since [the fix for suspended clients](client-suspended-client-pays-twice.md), a write on a quiet link waits for a ping. If that call ended first, and the spare then answered a ping of its own,
the client took itself for idle and stopped its timer. The next write found the ping still unanswered, and waited for it with nothing to time the silence.

**Fix.** A client that waits for that ping is not idle (`Balancer.Idle`). The same rounds then all ended within 5 s.

**Test.** `TestAQuietClientLeavesAFrozenReplicaAlthoughItsCallHasEnded`. **Cost.** None.
