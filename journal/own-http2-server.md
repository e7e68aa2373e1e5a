# The client port has its own HTTP/2 server, so that a stock gRPC call needs no goroutine

**Status: current.**

## The problem

Most clients will not be ours. They use a stock gRPC library, with one unary call for each transfer. An independent test put such a call at 183 µs of a
replica's processor time, against 3 µs for a transfer that our client sends in a batch.

We offered 120,000 calls a second from 40,000 TLS connections of grpc-go, on [ten separate machines](idle-connections-have-no-goroutine.md#the-problem).
At 69fa0fd the cluster collapsed. It committed 51,000 a second, and the median call took 3 to 10 s.

The profile was flat: `net/http` has two goroutines for each HTTP/2 connection, and starts more for each request and for writes, and the RPC library adds its own layer.
The collapse had a second cause. A call in progress held about 48 KiB, so the memory quota had room for 5,400 calls, which is a fifth of a second of
one replica's load. Any pause filled the quota. The quota then closed connections, and their new handshakes used up the processors.

## The options

| Option | Verdict |
|---|---|
| Keep `net/http`, and raise the quota | A replica would still need over four cores for its own 24,000 calls a second, and nine when its neighbour fails. |
| grpc-go's server | Not built. It has three goroutines for each connection and one for each call, and goroutines were what made [collections stall clients](idle-connections-have-no-goroutine.md). It does not report its memory, and JSON over HTTP/2 would need a second server. |
| Our own connection state, on the framing and header compression of `golang.org/x/net` | Kept. |

We prefer libraries, and a hand-written server is a risk to security. Three things limit that risk. The parsing is still the library's. A client that
has shown no certificate may send this server only 2 KiB, and one request. (At first such clients went to `net/http`, [which kept their closed connections in memory](bugs/ports-strangers-leak-memory-for-five-minutes.md).) And it replaces code of ours that followed `net/http`'s frames from
outside, to guess how much memory that server held. The new server knows.

## The design

Package `h2` keeps streams, flow-control windows and an output buffer. It has no goroutine, so [an idle connection is parked](idle-connections-have-no-goroutine.md).
A well-formed, authorized, unary gRPC call of at most 4 KiB goes straight to the replica with a callback, and holds about 1.5 KiB while it waits.
Everything else goes to the same handlers as before. So the shortcut has no error messages of its own, and a test checks that both ways give the same answers.

The conformance suite h2spec fails 16 of its cases. In 14 the client sends an invalid frame, such as one for a closed stream, and the server ignores or tolerates it where the
standard asks for an error. Nothing sits behind this server that could read such a frame differently. One case sends more headers than we allow, and one
sends a wrong preface, which gets an error in HTTP/1. A later run
found that one of those failures [could commit a part of a batch](bugs/ports-truncated-body-commits.md), which is fixed. With the suite's latest release, 16 of 145 cases then failed. We read each again: none
lets a partial request through, or holds any memory. curl, grpc-go and Go's own client work with the server.

Our first version let the reading goroutine write acknowledgements itself. A test with large bodies in both directions hung after a few runs: the
client would not read until its own write had finished. The reader now never writes, and the memory quota bounds the acknowledgements that pile up.

One surprise: grpc-go puts each call's `grpc-timeout` into the header compression table. Every connection's table filled with small strings, which were
nearly half of all the objects on the heap. The server now asks clients to keep that table empty, and a replica's marking fell from 50-260 ms to 40-80 ms.

| 40,000 stock connections, 120,000 calls a second | Committed a second | p99 in ms: east, west, south | Cores on a replica |
|---|---|---|---|
| 69fa0fd | 51,000 | over 10,000 | 3.2 to 4.0 |
| This design | 120,000 | 127 to 151, 102 to 189, 106 | 2.3 to 3.0 |
| With the empty table, and the load generators' own collector off | 120,000 | 17 to 18, 84 to 88, 30 | 2.2 to 2.9 |

These are single unchecked runs. Each load generator holds 8,000 gRPC connections in one process, so its own collections took over 100 ms. Real
clients are many processes. One of the west's replicas was on a machine of about half the speed. [The performance page](../docs/performance.md) has later figures.
