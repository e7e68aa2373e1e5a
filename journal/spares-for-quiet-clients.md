# A quiet client may keep a spare connection, but does not by default

**Status: current.**

## The problem

When a replica dies under 8,000 clients, each of them needs a TLS handshake with another replica. A handshake costs about half a millisecond of a
processor at each end, and most of the clients choose the same neighbour. Our target was that no second's p99 passes 200 ms.

We killed a follower under 40,000 connections and 120,000 transfers a second, on [ten separate machines](idle-connections-have-no-goroutine.md#the-problem).
In three runs, the worst second's p99 in that follower's site was 2.8, 4.7 and 2.3 s. In the second run it then stayed near 350 ms, and we did not find out why.
No tuning can fit 8,000 handshakes into 200 ms on a few cores. The handshakes must happen before the failure.

## The two designs

| | Worst second's p99 after the kill | Connections at a replica | p99 before the kill |
|---|---|---|---|
| Only busy clients keep a spare | 2.3 to 4.7 s, in three runs | 8,000 | about 20 ms |
| Every client keeps a spare (`Options.KeepSpare`) | 230 to 320 ms, in one run | 16,000 | about 35 ms |

The second design nearly meets the target. But it doubles the connections, the open files and the collector's work at every replica, all the time. At
Harborline's size it also reaches the default of `max_connections`. So both designs stay, and the default is the first.

## What went wrong on the way

Our first version dialled each spare at once. 32,000 spares were then dialled together, and the cluster never recovered: for the rest of the run p99 was over 10 s.
Two things wasted the handshakes that the processors could do.

- A client dials a second replica if the first has not answered in 100 ms. That is right in a failover, but a spare is not urgent. A client that keeps a spare
  now dials one replica at a time, at a random moment within 20 s.
- At its limit of 1,024 unauthenticated connections, a replica closed the oldest. Under a crowd, the oldest is a handshake that is half done. The replica now
  closes the oldest on which it has spent no processor time.

We changed both together, so we don't know which mattered more.

We did not try TLS session resumption. A ticket would have to be valid at every replica, so the replicas would have to share a key, and revocation would have to cover tickets.
