# Calls that have the time wait out a slowdown

**Status: current.**

## The problem

`sale` failed from none to a million calls, and a cluster whose sites are tens of milliseconds apart refused writes after a further fault late in a rebuild.
`rebuild-distant-late-faults` is that second case. Every refusal in both was for the fair share, and every refused call had nine of its ten seconds left.

A gateway admits about 0.3 s of work, and a burst. A failover, or a few seconds in which a rebuild takes the processors, leaves more than that waiting. The gateway is right to refuse:
it cannot know that the queue will drain. But the client then took the refusal for an overload, cut its limit, and failed twice as many calls again by itself.
It was patient only after a *pause*, in which nothing commits for 0.6 s. These failovers took 0.25 to 0.6 s, and `sale` never stops.

## The options

| Option | Why not, or why |
|---|---|
| A larger burst at the gateways | It lengthens the queue of every true overload, and holds the memory in the replica. No write may be held for over 2 s. |
| A shorter pause | It does nothing for a cluster that is slow and never stops. |
| Wait for a fixed time after the first refusal | At three times the capacity, every call of that time is refused late. |
| **Wait while no more calls are pending than the cluster had lately answered in 3 s** | The client knows what the replica cannot: that it asks for no more than it was just getting. A client that triples its load passes the bound in about a second. |

The waiting calls use the send window that a pause's backlog has. Refusals that go on for 5 s are an overload, however little waits, and so are 1.25 s in which the cluster accepts nothing of the client's. Only time without refusals earns that patience back.
A call with a timeout under 2 s starts no waiting.

## What it gains

These are single runs on 18 cores. `sale` had 1 GB of history, and its later runs had other changes too.

| Failed calls | Before | With the first version below | Now |
|---|---|---|---|
| `rebuild-distant-late-faults` | 505 | 0, checked | 0, checked |
| `sale` | 442,056 | 30,380 | 0 |

In the distant case the gateways still refused 3,160 and 879 writes for their share, and the clients sent those again. A stock client sees such refusals, and must retry them.
The case refused far fewer than the 12,500 writes of the trial that prompted it, whose conditions we did not have.

## The cost

In a true overload that begins slowly, a call with a long timeout may be refused after up to 3 s, and not at once, during the first 5 s.

## Wrong first versions

Patience first lasted 10 s, whatever the cluster accepted. That failed `TestInALastingOverloadRefusalsDoNotWaitForRetries`, and we loosened the test. A review objected, and the test is as it was.

A new client had no patience, since it had no answers. `sale` then still failed 30,380 calls, all in the first 0.5 s, when its whole load met an idle cluster.
A load that has just begun now waits for a second, if the cluster has accepted any of it.

Calls that waited out a slowdown counted as waiting for an answer, so 0.6 s of refusals looked like a pause, and bought nine times as long again. Only calls that a replica has accepted now show a pause.
