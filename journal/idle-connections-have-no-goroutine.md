# An idle client connection has no goroutine, and a poller takes the place of the limit on system calls

**Status: partly superseded.** [Threads](small-calls-run-to-completion.md) have replaced the poller.

## The problem

Harborline has 40,000 sessions, and each may be its own TLS connection that sends three transfers a second. An independent test found that
latency rose steeply with the number of connections while cores were idle. Our own figures had come from replicas and clients on one machine.

We moved to ten separate virtual machines of 8 cores: five replicas in three sites, with round trips of 2 and 12 ms, and five load generators
that together offered 120,000 transfers a second. The machines' speeds differ by up to a factor of two, and their network is tunnelled in
software, so compare figures only within a table. Each run took 25 s, and was unchecked.

| At 69fa0fd, p99 in ms | East | West | South |
|---|---|---|---|
| 60 connections | 12 | 14 | 25 |
| 40,000 connections, two runs | 23 to 41 | 32 to 44 | 32 to 44 |
| The same, with the replicas' garbage collector off | 12 to 16 | 20 to 21 | 27 |

So most of the rise came from garbage collection. With 8,000 connections a replica collected every 5 s. Marking took 45 to 80 ms, and clients
waited for nearly all of that time, although the collector is meant to run beside the program.

## What we tried

1. **Starting each collection by hand, far below the collector's goal.** We guessed that goroutines were being drafted into marking ("assists") because
   the collector started late. It changed nothing: p99 was 34 to 46 ms, and assists still took about 100 ms of processor time in each cycle.
   Go makes every goroutine that allocates during a cycle do a minimum of marking, and there were 8,000 such goroutines.
2. **Removing the semaphore around clients' system calls,** together with 1. This gave 11 to 13, 19 to 21 and 24 ms, but single seconds still reached 50 ms.
   The semaphore had two tokens. When their holders were descheduled, every client queued behind them while other cores were idle.
   It had been added to keep a flood of clients from filling Go's run queues, so we did not want to delete it without a replacement.
3. **Parking idle connections,** which we kept. It gave 14 to 19, 18 to 22 and 30 ms in two runs. In one of them, one load generator fell behind and saw 64 ms.
   Assists fell from about 100 ms to under 15 ms in most cycles.

## The decision

A connection's code is still ordinary blocking code. Between messages it asks whether any buffer holds more input. If none does, it registers the socket
with an epoll instance and returns. One goroutine polls that instance, and resumes readable connections on a pool of goroutines.

- The collector has no idle stacks to scan, and few goroutines to draft.
- The poller takes 32 events and then yields. So when clients send more than the replica can read, they queue in the kernel, and not in the run queues.
  That is what the semaphore was for, and there is no token whose holder can stall the others.
- The pool also does the writing, so the separate pool of writers is gone.

We did not write a classic event loop, in which a few goroutines do all the work without ever blocking. `crypto/tls` may block inside a read, to answer a key
update, and a large message arrives in parts. One slow client could then have held up thousands. In our design it holds one goroutine.

We also clear each client's parsed certificate after the handshake. `crypto/tls` keeps it for the life of the connection, and these certificates were
31 MB of small objects.

## What is left

Marking 8,000 connections still takes 20 to 60 ms, beside the program. Most of what remains belongs to `crypto/tls`.
Only Linux has epoll, so elsewhere each connection keeps a goroutine.
