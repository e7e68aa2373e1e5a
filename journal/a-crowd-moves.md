# When a crowd of clients moves, its handshakes wait in a fair queue

**Status: current.**

## The problem

A failed replica leaves 8,000 of the reference user's 40,000 clients, and each needs a TLS handshake with another. With stock gRPC, that site never recovered, and the rebuild ended only after the load did.

A handshake costs a replica about 0.4 ms, nearly all of it in `crypto/tls`: 37% in the key exchange, and 20% in two signatures. So 8,000 need over a second on three processors, and 0.4 s on eight. The clients need as much again.

## What we found, and changed

| Cause | Change | Its own gain |
|---|---|---|
| Beyond 1,024 handshakes, each arrival closed another. | Sockets wait in a queue, and a free place goes to the address that holds the fewest. | On a simulated clock, all of 2,000 handshakes end, with 64 places. Not measured alone on real processes. |
| New addresses shared one processor. | Each that authenticates lends the next one the known addresses' processors. | On a simulated clock with four processors, real clients are over three times as fast, and a flood is no faster. |
| gRPC clients came back to the replica that was being rebuilt, and stayed. | That replica begins at most 200 handshakes a second in each pool. After 256 refused calls it sends GOAWAY, and for 5 s fails the handshakes of gRPC libraries. | Not shown alone at scale. Without the GOAWAY, in the run at the full rate below, that replica used 3.3 cores and voted after 20 s. |
| In a crowd no handshake ends within 100 ms, so each Go client dialled a second replica, and then watched only that one. 200 clients made over 500 dials. | A replica's first bytes count as progress, at any replica that has been dialled. | The worst second's p99 fell from 557, 954 and 1,335 ms to 391, 315 and 502, with 1,000 clients and five replicas on two shared cores. |
| A replica keeps to six processors, and gave handshakes three. | While a crowd connects, handshakes get up to eight. | Not measured. |
| Both ends checked the same chain again and again. | A verdict is cached for a minute. | One signature check of 0.04 ms at each end, by the profile. |
| A Go client with default options measured every replica about nine times in ten minutes. | It stops once two samples agree, and the clients of a process share samples. | Not measured at scale: the lab's clients measure nothing. |

A waiting socket has no goroutine, and holds under 3 KB. So 10,000 of them, and 1,024 of the costliest handshakes that we know, fit in the 128 MiB that a pool was allowed before.
`hostile/strangers` met its four targets in one checked run. The price: a flood from a client's own address now delays that client's new connections by up to 2 s for each 1,024 stalled handshakes.

| Option not taken | Why |
|---|---|
| A prototype's single queue, with all processors for every address | One address could fill the queue, and a flood got three processors. |
| A new address takes places at once from the address with the most | Honest crowds from several addresses would close each other's handshakes. |
| Let all 10,000 waiting sockets be silent | An existing test of the bound on idle sockets failed. Beyond 1,024, a silent socket is now closed after 2 s. |
| [A spare for every client](spares-for-quiet-clients.md), by default | After one failure, each survivor would hold 20,000 connections, which is all the files that it may open. |

## Separate machines

40,000 clients at the reference rate need more processors than our test machine could give them. So the question was: with five replicas and ten generators, each on a machine of its own,
how long do the clients of a wiped replica wait, and how long does its rebuild take, against 21020fdc?

Replicas had 8 cores, generators 6, and the copy was 0.4 GB. Traffic went through a tunnel in software, which saturates a core at about the full rate of gRPC calls.
So we offered **60,000 calls a second, half the reference rate.** The primary's host took over half of its processor time in the four runs in which we looked. These runs were unchecked, and their steady latencies say little.
The stock clients only retried, and never left a replica by themselves: by our reading, the generator's code for that works with IP addresses, and we gave host names. A client that leaves, as the docs ask, may fare better with 21020fdc.

| 40,000 connections, alternating runs | Writes that failed | Worst p99 of a second at any generator, s | Votes after, s | Steady p99, ms |
|---|---|---|---|---|
| Stock gRPC, 21020fdc | 97,472; 44,193; 46,701 | over 10, until the load ended | not within 30 | 148, 130, 67 |
| Stock gRPC, now; the first run lacks the GOAWAY | 0; 0; 0 | 4.2, 2.3, 2.2 | 3.8, 3.4, 3.0 | 47, 72, 61 |
| Go client, 21020fdc | 0; 126; 0 | 1.9, 3.3, 2.5 | 3.8, 4.5, 4.1 | 37, 125, 58 |
| Go client, now | **13; 441; 124** | 3.5, 2.8, 2.3 | 3.9, 3.3, 2.9 | **107, 138, 150** |

With stock gRPC, every generator's p99 was under 300 ms from 2 to 4 s after the wipe. **With the Go client these runs show no gain but the earlier vote,** and more failed writes and a worse steady p99.
We suspect the starved primary, but did not show that. The builds also differ in the whole commit path.

One run of each at the full rate saturated the tunnel with stock gRPC. 21020fdc had collapsed before the wipe. The new build, still without the GOAWAY, held a p99 of 430 ms until the wipe, and then failed 91,521 writes. We did not repeat that.
With the Go client at that rate, some generators could not open their accounts. The other eight saw 533 refusals from the new build, seven seconds after the wipe.

In one checked run at half the rate, half of the generators used each kind of client. The primary was killed 2 s into the rebuild, and started 5 s later. The wiped replica voted after 5 s.
All 2.3 million writes were acknowledged, and the checker found nothing wrong.

## Clients that come and go

An independent run of several minutes had seen p50 drift from 18 to over 50 ms. The scenario `churn` replaces 300 of 6,000 clients each second. We ran it only for 140 s, at 50,000 transfers a second, on 16 shared cores.
p50 was 15.1, 6.4 and 5.4 ms in its three phases, so nothing drifted upward, and no call failed. p99 in the 20 s after the wipe was 60 ms, against a target of 50, and 387 ms in the worst second.
We did not reproduce the drift, so we cannot say that it is fixed.

## What is left

- `crowd` has not been run at its full rate on an idle machine. At a quarter of that rate on 16 cores, before the changes to dialling and to processors, no call failed, steady p99 was 15.4 ms, and the replica voted after 3 s. But the worst second's p99 was 2.8 s.
- All the clients of a site's failed replica go to its one neighbour, while other replicas have idle processors.
