# One call of the Go client paid twice, if its machine was suspended for longer than the duplicate window

**Status: fixed.**

**How it showed.** An independent review found it by reading, and showed it with fake replicas. An attempt commits, and the client's machine is suspended before the response is read. When the machine resumes,
or is restored from a snapshot, the id has expired. The client sent the call again with a fresh horizon, and it ran a second time. The package promises that a call takes effect at most once.

**Cause.** [The fix for idle clients](client-idle-client-does-not-fail-over.md) dropped a bound that needed no clock: once an attempt is in doubt, name no horizon beyond the last position heard before that attempt.
The client relied instead on the horizon at the call's beginning, which it finds by the call's age. A monotonic clock stands still during a suspension, so the call seemed to have just begun.

**Fix.** The bound is back, beside the newer rule (`pastHorizon` in `client/horizon.go`), and the call fails with `ErrUnknown` and `ErrStale`. The bound had failed idle clients because their last position had expired.
So a write on a link that has been silent for a second now waits for the response to a ping. If the replica is frozen, the client then fails over with nothing in doubt.
A first version compared the dates of past horizons with the date of the last response. It needed no ping, but missed a client that had been quiet.

**Tests.** `TestACallDoesNotRunTwiceIfTheClientsClockStandsStill`. Its two neighbours check the cost, and that a failover is no slower.
`TestAClientThatWasIdleForLongerThanTheWindowFailsOver` now gives its fake cluster a limit on history, as any cluster whose history expires has.

**Cost.** If history expires, such a write takes one more round trip to its replica. A new field, `Health.keeps_all_history`, spares other clusters that. A replica of an earlier build does not set it, so its quiet clients ping.
With a window of under a second, a call in doubt may end as unknown although its id is new.

**What no client can fix.** If a call is the application's retry of an earlier call, and is suspended before the client has heard from any replica, it is just like a retry that begins after the window.

**Review.** An independent review found that the ping could leave [a quiet client with a frozen replica](client-quiet-client-stays-with-a-frozen-replica.md), which is fixed. It found no second payment:
a process with 60 clients was stopped six times for 8 s, beside three real replicas with a window of 3 s that were frozen and killed. None of 28,000 transfers ran twice, and none that was refused ran.
The pings double the packets of clients that write less than once a second. On a fake replica that pays as much for a ping as for a write, and was 80% busy, the median latency of 300 such clients rose from 9 ms to 1.9 s. No call failed.

**A gap in the bound.** The review also saw that the bound was one replica's unconfirmed position. A replica that had wrongly executed some retries anew would overcount. If the client was then suspended,
and the expiry ended within the overcount, the call ran twice. Responses now carry the last position that a second replica has confirmed, and a lower position only makes the bound safer.
`TestAReplicaThatOvercountsMakesNoSuspendedClientPayTwice` failed before. No field changes, but a replica of an earlier build still sends its own count.
The cost: if a replica has had no confirmation for a whole duplicate window, a call in doubt there may end as unknown. A position or a horizon that is corrupted
[on its last way to the client](protocol-flipped-bit-gives-wrong-receipt.md#what-remains) is still believed.
A second review measured how far the confirmed position lags in the simulator: at most 0.2 s, also in a bare quorum and after restarts. The shortest window is a second.
