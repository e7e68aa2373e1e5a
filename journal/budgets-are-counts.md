# CI counts what an operation costs, and never times it

**Status: current.**

## The problem

Between cf594d3 and 862f73da the busiest replica came to use a quarter more processor time at the reference load, and no check noticed. Each fix had added a little.
A timed test cannot notice that: five runs of `BenchmarkApply` on idle cores ranged from 392 to 518 ns. Nor can counts from a real cluster, where batches grow on a busy machine, so that the cost of each operation falls.

## The decision

`internal/testing/budget` sends fixed batches through the real Go client, TLS, API server and five replicas. A synctest bubble gives them one virtual clock, and the replicas run from an event queue.
Each of seven workloads has a new cluster, so that none shifts another's checkpoints. Calls go one at a time, a millisecond apart, to each replica in turn.

| Count | How | Otherwise |
|---|---|---|
| Objects and bytes allocated | The heap profiler records every allocation, and its stack says who pays. | `testing.AllocsPerRun` would include the rig's disk and queue, and cannot tell the primary from a follower. The profiler's price is two thirds of the test's time. |
| Frames, hand-offs, bytes written, disk reads | The rig is the replica's `Env` and its disk. | The simulator has an oracle and random delays, and neither the API nor the client. |
| Parses, and bytes checksummed | Nine calls to `internal/base/opcount` in the product. | A build tag or coverage counters would need a second build inside `go test`, which a mutant's patch would not reach. |

A call to `opcount` is a load and a branch. With it, `BenchmarkApply` took 396 to 521 ns in five runs that alternated with those above. A hundred parses took 5.3 to 6.7 µs, against 5.2 to 6.3 without.
Its weakness is that a new decoder or checksum which does not call it looks like a gain.

The rig knows only the replica's exported methods, `Env`, `api.Backend` and the names of six lanes. It reads no message and no stored byte, so a new executor or protocol needs no change to it.

## The counts at first

These are for each operation, in batches of 100, at cluster version 7 while it still ran as version 6 does. The file also has the reads.

| | Transfers | With random ids | Holds and posts | Three legs | One transfer a batch |
|---|---|---|---|---|---|
| Objects at the primary | 1.68 | 1.76 | 2.16 | 2.14 | 151 |
| Bytes allocated there | 1,057 | 1,106 | 1,417 | 1,192 | 22,490 |
| Objects in the client | 0.05 | 0.05 | 1.55 | 1.05 | 5 |
| Frames in the cluster, for an entry | 44 | 44 | 49 | 44 | 45 |
| Parses, from the client to all replicas | 16 | 17 | 17 | 16 | 16 |
| Bytes that a replica writes | 161 | 179 | 257 | 239 | 8,323 |
| Disk reads that execution awaits, for 1,000 | 0.4 | 26 | 0.1 | 0 | 0 |

A wrong guess: that most objects belong to operations. An entry of one transfer costs the primary 151, and an entry of a hundred costs 168. So they belong to entries and messages, while the bytes do follow the operations.

Storage is scaled down: segments of 256 KiB, and 512 KiB for an index of 100,000 to 150,000 ids. That leaves too little memory for all the Bloom filters, as a very large history does.
It also makes checkpoints weigh more than in production. So compare these figures only with each other.

## Slack

Four runs side by side on busy cores, with one seed, differed by at most four objects in any count, and in no other count but bytes allocated.
Another seed moves objects by up to 0.6% with random ids, and disk reads by 8%, because other ids pass the Bloom filters. Any change that draws one more random number is such a seed.
So a count may leave its budget by 0.4% for objects and events, 1% for bytes, and 10% for disk reads, plus a small fixed amount. With 0.4% for the objects of random ids too, one seed of eight failed, so those have 1.6%.
`-update` rewrites only the rows that are outside their slack, so small rises cannot add up unseen.

| Planted | Noticed as |
|---|---|
| One allocation for each entry | The primary's objects, from 151 to 152 |
| One more message to each remote gateway | Frames, from 44.5 to 45.3 |
| A search that consults two Bloom filters, and not seven | Disk reads with random ids, from 26 to 196 |

The race detector empties pools at random, and coverage and other releases of Go change inlining. In those builds allocations are not counted. All the workloads took 169 s under the race detector, so `-short` runs one.

## The aims

A real primary at the reference load was compared with a skeleton that only replicates. The aims are judgements between the two, and the file applies their ratios to these counts.

| | The real primary | The skeleton | Aim |
|---|---|---|---|
| Objects for a transfer | 8.4 to 9.4 | 1.0 | 3 |
| Bytes allocated for a transfer | 1,400 | 65 | 400 |
| Frames for an entry | 21 | 9 | 12 |
| Hand-offs for an entry | 4.9 | 2 | 2 |
| Disk reads that execution awaits, a second | 85 | | 10 |

Seven parses are one for each replica, the API and the client. Writing history once would save 58 bytes a transfer.

## Not counted

Packages `node` and `transport` need real threads and sockets, so their allocations, system calls and wake-ups are missing. A hand-off here is a job or a continuation, whether or not a thread would wake for it.
Nor are stock gRPC and JSON calls, statements, retention, the archive, distant sites or rebuilds covered. Work that allocates nothing, such as a slower loop, shows only in the lab.
