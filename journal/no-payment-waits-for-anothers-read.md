# No new payment waits for a read of the disk that another operation needs

**Status: current.**

## The problem

Long rebuilds on busy machines refused 0.5 to 1.5% of their writes, and replicas logged searches for retries of up to 0.9 s. The scenario `slow-reads` confirms the cause. It adds 20 ms to
every read, counted from the read's announcement, so that reads still overlap. With the reference load and 1 GB of history, p50 / p99 in the primary's site went from 6.1 / 11.7 ms to **20.7 / 141** (870b3b7d, one run).

A count of the stacks at each read showed who waited.

| Read | For each replica, a second | Who waited |
|---|---|---|
| The gateway's look-up of an old retry, or of a false positive | 220 | The client's whole batch, and then the client, which took the wait for a queue |
| Execution's read after a false positive of a filter | 30 to 85 | Every later payment |
| Execution's read for a retry that the gateway had let through | 2 | The same |
| Execution's read for a resolve whose hold had ended | As clients choose | The same |

## What replicas may trust

Today every replica searches by itself, and an answer waits for a second member's state hash. So a replica whose index hides an id runs the retry alone, and is found out.

| Option | Result |
|---|---|
| The gateway's note says "searched", and all skip their searches | **Unsafe.** One index that hides an id makes every replica pay twice, and all agree. |
| The same, but each replica skips only the *read* after its own filter says "maybe" | Unsafe too. A true retry says "maybe" everywhere. |
| The gateway and the primary both search before each proposal | The primary's own clients would need a round trip to a follower for every batch. And the primary's false positives would hold up a batch, or need an outcome "deferred". |
| Execute on a guess, and withhold the hash until the read has ended | No wait at all, but a wrong guess needs a rollback, and bookmarks, checkpoints and ordinals would all need the same gate. |
| The same filters on all replicas, so that the gateway sees every false positive | Compaction and the choice of resident filters would have to be deterministic. |
| Every replica reads ahead before the gateway forwards | Needs no trust, but each such operation waits for the farthest replica, and five disks read. |
| **A replica skips its read only on the word of two members** | Chosen. One fault cannot make two searches miss, so whoever relies on them is right. |

None of the others was built. Each fell to the argument beside it.

## What we built

1. **Partial answers** (`gateway/divide.go`, `client/partial.go`). The client says how a batch divides into calls. Calls that need no look-up commit at once, and get their receipts ahead of the rest.
   On a quick disk the look-up ends first, the other calls' commit proves that its id is remembered, and the batch still takes one entry and one answer.
2. **The prefetch searches only memory.** What is left is a *deferred search*, which a lane of its own reads for.
3. **That read is hedged** (`replica/hedge`). Replicas have different secrets, so a peer's filters rule the same id out. Two peers are as far away as a quorum, so their answers arrive about when the entry commits.
   Asking at once cost 0.9 frames a call in the budgets, on a quick disk. So peers are asked at once only while reads take over 1 ms, and otherwise once the entry has committed.
4. **Notes** (`ledger/note.go`), for what every replica would read: a resolve of an ended hold, an id in a closed second, every random id while the index is starved, and a false positive on a slow disk.
   The gateway and one peer search before the request is forwarded. The note has one member's claims and the other's checksum, which also covers the ids, so a flipped bit voids it. Without a note, replicas search as before.
5. **The gateway looks up retries of every sealed segment,** even if its own memtable still has them. Another replica may have flushed first.

In the budgets, execution's reads for 1,000 operations fell from 0.38 to 0 with dated ids, and from 25.7 to 0 with random ids and a starved index. There 3.7 hedged reads remain, and the gateways' reads fell from 26 to 15, with [the larger shared filter](a-cheaper-id-index.md).

| `slow-reads`, 1 GB, on 18 cores of a busy machine, one run each | p50 / p99 in the primary's site, ms: steady | With slow reads |
|---|---|---|
| Before | 6.1 / 11.7 | 20.7 / 141 |
| With 1 to 3, where the lab's shared secret defeats the hedge | 5.6 / 13.1 | 9.9 / 38.7 |
| With all five, checked, with the data in memory | 4.8 / 7.9 | 4.8 / 21.2 |

The last p99 is one read. In that run the generator joined writes that were due together into one ordered call, so some followed an old retry. It now sends each by itself.
So, in three unchecked runs on 32 cores, on a disk, the same figures were 7.9 / 20.6, 5.8 / 10.4 and 7.7 / 42 when steady, and **7.3 / 16.6, 6.2 / 15.9 and 8.3 / 22.1** with slow reads. The host took processors from the first and third.
Those count the old retries themselves, and p99.9 was 105 ms in each. We did not measure new payments alone.

## Wrong guesses

- **"Replicas' false positives are independent."** In the lab the hedge settled not one search. Its replicas share a preloaded index by hard link, and so share the secret. Any directories that are copies of one do the same.
  Hence the notes for false positives on a slow disk. So the lab shows the notes, and only the simulator shows the hedge.
- **"A mostly new request can always have a job of its own."** On a disk that overlaps nothing, eight such jobs outlasted the stall limit, and new transfers were refused. Further jobs now start only as far as they would end in time one after another.
- **"With a starved index, every random id is a possible retry."** That put new transfers in the same quota as a storm of old retries. An id that the gateway's filters rule out needs a note and no look-up.
- **"A starved index should always get notes."** In a trial with 4 MB for nine million ids, the far site's writes all paid 12 ms for the round trip to a peer. A gateway now asks for those notes only if a peer is within 1.5 ms, or its own reads are slow.

## What still waits

- The operations of one call commit in order, so those that follow a possible retry wait for its look-up. Single calls over gRPC or JSON are one call each.
- A false positive shares its job with the look-ups that arrived with it, and on a disk of over 30 ms a read it also waits for the running job.
- A resolve of a hold that never existed reads the index during execution if a filter gives a false positive, which is under one time in 10,000.
- A retry goes to the log without a note if its `after` is later than its first use, or if the gateway's disk has stalled for 200 ms. Then four a tick go through, as before.
- The far site's replica hears from two peers 10 ms after the commit. It waits for that or for its disk, whichever is sooner.
- At cluster version 6 there are no notes and no questions, but the answers are partial and the reads overlap.
