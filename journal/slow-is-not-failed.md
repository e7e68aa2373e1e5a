# The Go client tells a slow answer from a failed replica

**Status: partly superseded.** [Hedging](hedge-and-follow-the-winner.md) replaced fast failover and most of the back-off.

The client's failure detector judged by time alone, and its only remedy was to dial another replica and send everything again. Under overload, on a thin link, or with a
request that is slow everywhere, that remedy made the cause worse. Five rules now limit it.

| Rule | Where, in `client/internal/balancer` | Bugs |
|---|---|---|
| While writes are late or requests are refused, the client makes no fast failover, and neither opens nor replaces a spare. It leaves a live replica only for one that has just committed an empty write. | `overload.go` | [The dial storm](bugs/stall-go-clients-turn-overload-into-a-dial-storm.md) |
| Bytes that arrive are progress: for a second, or for longer if other replicas were no quicker. After two replicas in a row have left the oldest request unanswered, the timeouts double with each further one. | `patience.go` | [A thin link](bugs/client-slow-link-livelock.md), [a slow batch](bugs/client-slow-retry-is-resent-for-ever.md) |
| The clients of one process share each address's queueing delay, and a circuit breaker for its dials. | `host.go` | [A dead replica](bugs/known-clients-hammer-a-dead-replica.md) |
| A handshake has a timeout of its own, which backs off. After a slow one, a quiet client makes no other for a while unless it must. | `connect.go` | [A crowd that reconnects](bugs/stall-go-clients-never-finish-reconnecting.md) |
| An address may lead to another replica next time. | `dialer.go` | [A load balancer](bugs/client-sticks-behind-a-load-balancer.md) |

None of them changes what is sent, which horizon an attempt names, or how a call's outcome is decided.

**Why the timeouts back off only after two replicas.** Two faulty replicas must cost a call under a second. A third is beyond the budget of five, so the request is then the likelier cause.
The back-off belongs to the client, because an application that gives up and calls again would otherwise start it afresh. It ends when the oldest request is answered promptly.

**Why a process shares state again.** [An earlier design](client-backpressure-and-catch-up-throttle.md) shared queues for dials, a limit on spares and a backlog estimate, and was removed as too much.
But a quiet client can't tell a queue of 0.3 s from a frozen replica, and no client can dial less than once. What is shared now is only advice, and delays a client by a bounded time.
The lab's scenarios for these bugs were also run with the sharing taken out, as if each client had a machine of its own.

**What we did not do.** To stay put for some seconds after any late answer also cures the storm, but keeps a client on a frozen replica for that long.
A replica could report a large request's progress as it arrives, which would save the first attempts on a thin link, but needs a new message.
