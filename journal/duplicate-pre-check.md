# The gateway checks for old duplicates before it forwards a batch

**Status: partly superseded.** The condition that the primary checks became [the horizon](horizon-stops-late-duplicates.md). Under
overload, old retries are now [refused without a read](load-shedding-and-follower-lag-bound.md). A look-up [no longer holds up the batch's other calls](no-payment-waits-for-anothers-read.md).

A retry of an id that is no longer in memory made every replica read its disk, while all later commits waited. Now one replica,
the gateway that takes the batch, looks up the likely duplicates and forwards only the rest.

**Older words on this page,** and what they mean:

- the *front*: the gateway
- a *merge*: a compaction
- a *preview*: a prefetch
- the *screen*: the duplicate pre-check
- a *suspect*: an id that may be a duplicate, now called a candidate

## The problem

One transfer in a hundred is a retry, and about a sixth of those are older than anything in memory. Each cost every
replica a read of the index and a read of a segment, with all later commits waiting. Five replicas on one disk made
20,000 reads a second at `peak`, and 34,000 in `overload`, where that was all that the disk could give.

Turning retries off showed that they were only part of the trouble (1bb14bc with timers added, 30 s, one run each):

| `peak` | Reads a second | p50 / p99, ms | Execution busy |
|---|---|---|---|
| as it is | 20,000 | 24 / 134 | 89% |
| no retries | 5,600 | 14 / 92 | 71% |
| no retries or look-ups | 700 | 22 / 82 | 77% |

The other part is in [prefetch-before-execution.md](prefetch-before-execution.md).

## Options

- **Read more cheaply.** Turning off read-ahead changed nothing in the bytes read. Reading segments past the page cache
  made a tenth more reads. Neither touches the factor of five.
- **Put the answer in the entry.** Followers would have to trust the front, and the log's format would change. Not built.
- **Treat a suspected retry as a look-up.** That is exact, but costs its whole request a second round trip to the
  primary, which is 12 ms for the far site and would show in p99.9. Not built.
- **Screen at the front** (5b02366). The replica that takes a request asks its filters, reads for the ids that pass,
  and forwards the rest. Execution is unchanged, and would still recognise the retry.

The screen's history may be stale, so its word alone is not enough: the id may have expired since. The rest of the request
therefore goes to the primary even if it is empty, and names the oldest position that the screen relied on. The primary knows
every entry that will run first, so it can tell whether that position is sure to be retained. If not, the front sends the
request again, whole. That costs no extra round trip, and ids near their end are left to the log in the first place.

At first the primary only *reported* what was retained, and an id that had expired was sent after the rest of its batch.
Reviews narrowed that three times with margins, and the guarantees gained an exception. Then an independent check found 26
batches out of order in 330,000. A promise that had held was not ours to narrow for speed; the condition is exact, and shorter.

With the screen, lazier merges and accounts found in previews, reads at `peak` fell to 8,300 a second, most of them
look-ups, and p50 to 9 ms.

That condition has since become [the horizon](horizon-stops-late-duplicates.md), which every request has.

## What it costs

- Each request's ids are hashed and put to the filters once more, on one replica.
- A request with a suspect waits for the disk before it is forwarded, rather than while it replicates.
- Retries of ids near their expiry still make every replica read.
- Where memory is too short for filters, most ids are suspects, and the front adds a fifth to the cluster's reads.
  That was not measured.

## Wrong guesses

**"If the screen's disk stalls, let everything through."** Under overload the disk stalled *because* of the storm. Five
screens then released thousands of old retries at once, each replica read for all of them, and one preview took 1.2 s.
Now four a tick go through and the rest are refused (0d0069e).

**"Look-ups have a lane of their own, so commits don't notice them."** They have no disk of their own. A replica that
is refusing writes now gives look-ups an eighth of its time.

**"The cluster is the limit in `overload`."** Once capacity passed a million a second, the load generator fell a whole
deadline behind, and sent calls that were about to expire. Half of its time went on cache misses for calls that were refused by
the client itself; those now stay in one core's cache.
