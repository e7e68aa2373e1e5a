# Every port limits connections before they authenticate, and HTTP/2 streams are charged by their frames

**Status: partly superseded.** [Our own HTTP/2 server](own-http2-server.md) now charges its streams itself.

Connections could exhaust a replica's memory or processors, some of them without any certificate. Each port now bounds the
connections that have not authenticated. The memory that an authenticated connection holds is charged to the quota as its HTTP/2
frames arrive.

**Older words on this page,** and what they mean:

- the *budget* for memory: the memory quota
- a *hoarder*: a client that holds much memory
- a *stranger*: an unauthenticated connection

`streams.go` and `headers.go` are now `http2meter.go` and `http1meter.go`, `internal/lab` is `internal/testing/lab`, and
`BenchmarkWaysIn` is `BenchmarkProtocols`.

---

[The limits themselves](../docs/deploying.md#hostile-connections) are in the docs. All figures are single runs, on a 32-core machine that was busy with other work.

## The problem

An independent review of `cf594d3` showed three ways to exhaust a replica. Its scripts gave these figures, before and after `fc59568`:

| | Before | After |
|---|---|---|
| No certificate: 400 HTTP/2 connections that grant no window, 2.2 MB sent | 1,178 MiB, 94,000 goroutines | 42 MiB, 102 goroutines |
| A read certificate: 1,500 idle connections, each after one ping of 1 MiB | 1,659 MiB | 239 MiB |
| No certificate: processor time for a handshake with 100 forged issuers | 250 ms | 2 ms |

We then went through everything else that a connection can make the server hold. `TestWhatAConnectionCanMakeTheServerHoldIsBounded`
runs each attack in `internal/lab/abuse` and measures heap and stacks. At `cf594d3` it also found these, in KiB a connection:

| | Before |
|---|---|
| Requests for a path that does not exist, which our accounting never saw | 2,675 |
| Streams with a forbidden header, which net/http answers by itself | 2,758 |
| A request body that no handler reads | 1,090 |
| 20 KiB of tiny, unfinished HTTP/1 headers | 503 |

Other tests found that a JSON error quoted a field of a mebibyte whole, and that a few readers who took no answer kept Prometheus from `/metrics`.
Reading found three more. A handshake that had been closed kept its place in the queue for a processor. Health checks offered gzip.
And crypto/tls gathers up to 256 KiB of a handshake message even after the handshake.

## Why our tests missed it

The budget was charged inside our handlers, and every hoarder in our tests was a well-formed client that reached a handler. So we only
measured memory that we already counted. No test spoke raw HTTP/2, none measured work, and the lab had no fault on the ports.
Now the same attacks run in unit tests and, under load, as the lab's action `abuse` (`scenarios/hostile/strangers.toml`).

## Decisions

Only the chosen options were built.

**Strangers.** Package `preauth` bounds their number, bytes, lifetime and processors, in the same way on each port.

| When the places are full | |
|---|---|
| Refuse the newest, or stop accepting | Idle connections then lock everybody out. |
| Close the oldest, as the peer port did | A fast flood closes a real handshake within one round trip. |
| Close the oldest of the address that has the most | Enough against a few addresses. Against many, a peer with three connections is the address with the most. |
| **The same, with separate places for addresses that have authenticated before** | Chosen. |

This has a price. More than 1,024 real handshakes at once now close each other, and the losers must dial again. Before, they all waited.

**Health checks** need HTTP/2 without a certificate, for gRPC. A responder of our own would hold least, but would be a second
implementation of HTTP/2. A second `http.Server`, with one stream, no keep-alive and 2 KiB of input, is bounded as surely.

**HTTP/2 with a certificate.** Flushing inside the handler would mend the reported case, but not streams that reach no handler.
A write timeout bounds only how long memory is held. Fewer streams for each connection would slow stock gRPC clients. So we terminate TLS
ourselves, and count frames as they pass (`internal/front/api/streams.go`). That costs a lock and a map entry for each call. The Go client does not use HTTP/2, and pays nothing.

We guessed that a limit of 4 KiB on headers would do for HTTP/1. But net/http adds 4 KiB, and tiny headers swell thirtyfold, so a connection
still held 260 KiB. Their lines are now charged too (`internal/front/api/headers.go`).

**Chains.** A limit on their length is not enough, since a few costly keys can be tried in many orders. Verifying from the root downward
uses no key of the caller's. Chains must now be in order, as TLS recommends.

**Pooled buffers** have size classes (`fd3622f`). With one pool, a receipt that followed a large answer was charged 1.1 MB for the buffers that it
reused, and the budget cut off healthy clients. Charging by length would have hidden memory that is really held.

## Under load

`hostile/strangers` offers 20,000 transfers a second, and keeps 1,500 abusive connections at each port. The machine's load average was 50 to 85.

| Server | Abused | Peak memory | Transfers a second | A restarted peer votes again |
|---|---|---|---|---|
| Before (`fd745bd`) | one follower | 2.17 GB | 20,004 | not within 15 s |
| After (`b1c5b51`) | the primary | 552 MB | 19,971 | not tried |
| After | all five | 731 MB | 17,579, **a miss** | in 2 s |

In the run that missed, the replicas got no more processor time than without abuse, and two further view changes came later. We take that for
the busy machine, but have not shown it on a quiet one. The abusers first ran inside the lab's own process, and delayed its steps by 16 s. Each now has a process and one processor.

With a read certificate and no forgery, 200 connections that asked for pages of the log raised another client's median latency from 3 ms to 46, and failed none of its calls.
In `BenchmarkWaysIn`, the processor time of gRPC calls did not change beyond the noise, and an HTTP/2 connection holds 10 KiB more.

## What is left

- A stream that is reset while all 250 handlers of its connection are busy waits in net/http's queue, uncharged. That queue holds at most
  1,000 streams, and only until those handlers end, which takes at most a few seconds.
- A connection's own memory is bounded only by the number of connections.
- Certificates share memory and connections fairly, but not processor time.
