# A checkpoint counts only once two replicas have computed it, and a diverged replica rolls back

**Status: current.**

One flipped bit in one replica's memory could spread to other replicas through its checkpoint. Now a checkpoint is used only after
two replicas have computed the same one. A replica that diverges no longer exits: it returns to its last confirmed checkpoint, and
executes its log again.

**Older words on this page,** and what they mean:

- *abridged*: in short form, with ordinals in place of account ids
- to *lend*: to serve data as a donor
- a *mark*: a sample of the state hash
- a *preview*: a prefetch
- an account's *terms*: its fixed attributes

## The problem

An independent review flipped one bit of one idle balance in one replica's memory, and then replaced two disks. Both rebuilds copied that
replica's checkpoint. A client was told "applied" for a transfer that the ledger declines. In one layout of sites, the three wrong replicas then
outvoted the two correct ones, which exited.

Three things were wrong. The running state hash covers only the balances that transfers touch, so an idle account was never compared. A rebuild
verified each byte against a manifest, but took the manifest on one donor's word. And the vote counted replicas, although copies are not independent.

## Why our tests missed it

The simulator corrupted disks and messages, but never memory. Its oracle treated any difference between replicas as a bug, so no run could contain
one, and no test reached the code that handled divergence. Corrupt memory is now an ordinary fault there, with seven targets, and the lab has it too.
Both reach the state by reflection, from a package that the server may not import.

## The decision

A checkpoint's blobs are written as before, but its marker waits until a peer's beacon reports the same manifest hash. These are the stable
checkpoints of PBFT, with a threshold of two because replicas fail but do not lie. Restarts, offers to peers, the trimming of the log and the deletion
of segments already went by the marker, so none of them had to change, and the rebuild protocol did not change at all.

It follows that every replica always holds a confirmed checkpoint and the log after it. So the repair is rollback recovery: discard what is
unconfirmed, and execute the log again. The replica keeps its process and its vote.

## Other options

These were rejected by reasoning, and were not built.

| Option | Why not |
|---|---|
| A rebuild asks two peers for the same checkpoint | It stalls a legal cold start. Of three replicas, one is current, one is far behind and one is blank: only one holds the checkpoint, and the log before it is gone. The second opinion must be taken before the log is trimmed. |
| A majority must confirm | Two already exclude one wrong replica. With five replicas a majority would tie the trimming of every log to the third-fastest executor, and buy protection only against two identical errors. |
| The diverged replica exits, and a restart repairs it | It needs a supervisor. It also costs the vote, so with a bare quorum it would stall the cluster until every seated replica returned. |
| The diverged replica always copies a peer's checkpoint | With two of three running there is no newer confirmed checkpoint to copy. Copying remains as the second attempt, for an error that replay repeats. |
| A quiet cluster makes a checkpoint every minute | Each would end a segment, so a trickle of writes would make half a million segments a year. |
| A checksum for each balance, checked by each transfer | It would close the window for wrong receipts from a flipped balance, but it adds work and memory traffic to the commit path. |
| The primary holds a receipt until a follower has the same | It would close the window entirely, and add a round trip and a follower's execution to every commit. |

## The checksums

Manifests are not enough. Terms are encoded once and then shared between checkpoints, and the table of accounts is in no checkpoint, so a
flip in either changes no manifest. Each has a sum that changes only when an account is opened. The balances need none, since they sum to zero.
The sums also serve a quiet cluster, and settle most disputes between two replicas.

Verifying ten million accounts took 174 ms on a busy machine. A checkpoint does it in 39 steps, off the commit path, about every 26 s at the reference load.

A block of the open segment used to get its CRC when it was full, which would have given a flipped byte a valid checksum. The CRC now grows with
each group of entries, and reads from memory check it.

A replica with a wrong list of accounts could also have put wrong ordinals into the log, for all to execute. It now abridges only with ordinals
that a peer's running hash has confirmed, which delays the abridging of a new account by a few tenths of a second.

## What went wrong on the way

- A replica under repair was first meant to lend nothing to its peers. That deadlocks if it alone holds what its only peer needs in order to confirm it.
  What it offers is confirmed or committed, so it now serves as a donor of last resort.
- In a dispute between two, the same replica could time out first again and again. One that has just replayed now waits three times as long.
- A random run found a replica that was outvoted on its old marks, just after it had installed a correct checkpoint. An install now clears them.
- When checkpoints come faster than beacons, only some are confirmed, and the log is kept from the previous confirmed one. That keeps more log than before.
  The script `caller-copies-in-vain` relied on one replica alone offering a checkpoint, and was staged again with five.
- A second independent review found that the copy could wait for ever. With two of three running, the replica that waited executed nothing, so it could not
  confirm the checkpoint that it waited for, and its peer could delete nothing. It now returns to its log if nothing is offered for 25 election timeouts.
- The same review found that a rollback over an unreadable log sector ended the process. The replica now copies a later checkpoint, and exits only if that wait times out.
  To stay up would keep its vote, but its peer's disk would fill. Our scripts had tested corrupt memory alone, and never with a second fault during the repair.
- That review also found that a slow look-up could read the rolled-back store, finish after the repair, and report an acknowledged write
  as absent. Readers asked only whether a repair was under way when they finished, and no simulated job had lasted a whole repair. Look-ups, the check
  for old retries, pages of the log and the preview of retention now validate their reads as with a sequence lock. A count of divergences would not
  do, since it misses a job that is queued after the repair has begun.
- The same review flipped a bit in the count of bytes since the last checkpoint. That replica made no more checkpoints, so it had none to compare, and never
  trimmed its log. The running hash now takes in the counters and the numeric settings at each entry. Hashing only the decision to make a checkpoint
  would have found the fault later, and would have missed the limits on retention. With this fault in the simulator, a random run found the
  opposite case: a replica made a checkpoint too early, and its repair then waited for ever for that checkpoint. It now waits only for those that replay makes.

## The result

Both of the review's reproductions now end with the right balance on all five replicas, the transfer declined, and no exit.
[The guarantees](../docs/guarantees.md#corrupt-memory) state the window that remains.

## Later: readers of the log wait for a second replica too

The lab's scenario `hostile/bad-memory` then failed on real processes. A follower with a corrupt table of accounts executed a transfer as
"unknown credit account", and gave that record to a tail before its hash had been compared. The guarantees admitted that window. But a tail feeds other
systems and never reads a position again, so the error would have outlived the repair. The simulator had missed it because it excused every read
of a corrupt replica. It now excuses no record, and it reads the newest records of a corrupt replica on purpose. It finds the old behaviour at seed 16.

Each sample of the state hash, and each checkpoint, now names its last position. For a reader, the log ends at the highest position of a confirmed sample.
That needed no new message, and nothing is stored: after a restart the confirmed checkpoint gives a first limit, and the next beacons give the rest.

- **Samples every 32 entries were not enough.** A trickle of writes never leaves a replica idle, so a reader waited for up to 32 entries, which can be three seconds.
  Replicas now also sample at the first entry in each 0.1 s of the log's age, which is the same entry on all of them. Sampling every entry was rejected without a trial,
  because it would end the execution of entries in groups.
- **A confirmed record could still be served wrongly.** A stored record names its accounts by ordinal, and the ids are filled in from memory, which no state hash covers.
  A read now checks that the table of accounts maps each id back to its ordinal. Without that check, seed 240 serves a wrong id.
- **Expiry is not confirmed.** A corrupt schedule can make a replica say too early that history has expired. That is an error which the reader sees, and not a wrong record.

Two more faults came from settings that were corrupt in memory:

- Lists of revocations were ordered by the version of the settings. A flipped high bit in that version made every later list look older, until a restart. They are now ordered by their entry.
- No peer confirms a bookmark, so it can hold invalid settings, and the replica then failed at every start. A random run found that. Such a bookmark is now passed over.
