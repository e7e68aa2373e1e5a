# The Go client sends packed batches on an upgraded connection, and batches without a timer

**Status: current.**

One schema must serve gRPC and JSON, and also a million transfers a second on 40,000 connections. The Go client therefore sends
batches in the log's own format, on a connection that it upgrades from HTTP. This entry compares the protocols and the client's
batching policies.

**Older words on this page,** and what they mean:

- the *door* or *front door*: the API server
- the index's *table*: its memtable

The benchmark `WaysIn` is now `BenchmarkProtocols`.

---

Clients want gRPC and `curl`. The targets want a million transfers a second, and 40,000 connections.
One schema has to give both. All figures are from a 32-core virtual machine that was busy with other
work, one run each unless said otherwise.

## Framing

`go test ./internal/front/api -bench WaysIn -cpu 4` at `1775e81`: TLS, a replica that does nothing, and the
processor time and memory of **both ends together**.

| Way in | 2,000 connections, 1 transfer a message | Memory a connection | 40 connections, 500 a message |
|---|---|---|---|
| gRPC, a call for each batch of ordinary messages | 282 µs a transfer | 74 KiB | 4.2 µs a transfer |
| gRPC, one stream of packed batches | 110 µs | 86 KiB | 0.67 µs |
| **The same messages on an upgraded connection** | **29 µs** | **22 KiB** | **0.41 µs** |
| That, through the whole Go client | 35 µs | 39 KiB | 0.60 µs |

Packing removes the cost for each operation: a batch is already in the log's format, so a replica
checks it and passes the bytes on. It does nothing for the cost of a message, and there HTTP/2 is three
quarters of the whole. So the Go client upgrades its connection, on the same port. The gRPC stream stays,
for other languages and for proxies; both end in the same session code.

## When the client sends

Three policies are in `46c0151`. None has a timer.

- **eager**: whenever the socket is free.
- **window N**: at most N requests under way.
- **share N**: past N requests, a batch leaves once it holds 1/N of the operations under way.

`TestBatching` runs the real client and front door on a simulated clock, with calls at random moments,
so it has no noise, and no cost for computing either. Each cell is calls a request, and the wait added at
p50 / p99 in ms. One connection carries 3,000/s in `steady`, and 25,000/s in `peak`.

| Policy | 3,000/s, 4 ms round trip | 3,000/s, 15 ms | 25,000/s, 4 ms |
|---|---|---|---|
| eager | 1; 0 / 0 | 1; 0 / 0 | 1; 0 / 0 |
| window 1 | 12; 2.0 / 4.0 | 45; 7.6 / 14.9 | 98; 2.0 / 4.0 |
| window 8 | 1.6; 0.14 / 1.3 | 5.6; 1.1 / 9.4 | 12.5; 1.2 / 3.4 |
| share 4 | 2.6; 0.21 / 1.5 | 9.9; 1.4 / 4.5 | 21; 0.40 / 1.1 |
| **share 8** | 1.5; 0 / 0.85 | 5.1; 0.64 / 2.6 | 11; 0.20 / 0.61 |
| share 16 | 1.0; 0 / 0.35 | 2.6; 0.20 / 1.6 | 5.8; 0.09 / 0.38 |

Eager batches only once the machine is saturated. A window bunches: its requests leave together, return
together, and everyone waits in between. Share sends as few requests for a fraction of the wait. With
real processes in `steady`, at a load average of 50 to 85, the six runs gave the primary's site a p50 of
4.8 to 5.9 ms (share 8: 4.9; eager: 5.8) and the busiest replica 2.0 to 2.4 cores. That is within the noise, so
the choice rests on the table. Eight rather than sixteen is a judgement: half the messages under load, for
a twentieth of the round trip.

## Two collapses, both of the client's making

**A crowd that panics.** As we reconstruct it from the logs: with 10,000 clients in a process, a pause of
some hundred milliseconds made all of them think their replicas dead. They dialled all the others, the dialling starved the machine, and more links
looked dead. `many-connections` fell to 19,000/s with six view changes, and had not recovered when the run
ended. Now a client does not count its own lateness against a replica, and a process opens few connections to one
address at a time, fewer the less sure it is of the need (`369d295`, `897f87e`). Our first bound, 32 dials whatever the
reason, was too generous: one election still kept the link emulator churning for 18 s. A replica also lets TLS handshakes use
only half its processors (`955d051`); that one is a precaution, not the answer to a measurement.

**Overload.** At three times capacity, commits fell to 15,000/s with the replicas nearly idle. The load
generator had too few pacers and fell behind, and each call that was already late still woke a timer and
a writer before it failed. The client now fails such calls at once. Retries come out of a budget that successes refill, and once a
refusal has reached a caller, the client sends no more than the cluster has been accepting. With those changes,
and more pacers, `897f87e` committed 441,000/s, refused the rest within 10 ms at p99, and was back to normal at
once. **That misses the target of 90% of capacity**, which was 863,000/s. The primary used 1.7 cores, and its profile
shows the storm's old retries being read from the disk that all five shared; the front door is not the limit. [duplicate-pre-check.md](duplicate-pre-check.md) takes that up.

## Smaller things

- Reusing a batch's memory halved the garbage, from 800 to 420 bytes a transfer at both ends together,
  and took single calls from 2.8 to 1.9 µs (`153ee63`; `BenchmarkSingleCalls`, two runs each).
- A new goroutine for each burst of answers spent up to a seventh of the door's time growing its stack, so writers
  are now lent from a pool. With 2,000 connections this made no measurable difference.
- Looking for a 500 ms gap that we took for the clients', a trace showed the id index faulting in a table under
  its lock at the first segment's end, with the replica's loop waiting behind it (`c410ae2`, `602b5cd`).

## Where it stands

At `5a490a5`, unchecked, with clients in plain text as the scenarios have them:

| Scenario | Rate | p50 / p99 | Busiest replica |
|---|---|---|---|
| `many-connections`, 40 s | 120,000/s | 7.2 / 21 ms | 2.3 cores, 2.2 GB |
| `peak`, 20 s | 997,000/s | 19 / 94 ms | 2.8 cores |

The runs of `many-connections` before it had a p99 of 118 to 1,250 ms, or collapsed; most met the
index's freeze. In `steady` the front door
takes 0.2 to 0.3 of a core on each replica.

Checked against the promises, at the same commit, with none broken and no request lost:

- `rolling-restart`: the longest gap was 44 ms.
- `hostile/crowd`, 40,000 TLS connections whose primary is frozen and later killed: the longest gap was 571 ms,
  but **the last of the primary's own 8,000 clients took about 3 s to move**, which is the price of taking turns
  to dial. Ten seconds after the kill, p99 was 80 ms against that scenario's target of 50. We did not find out why.
