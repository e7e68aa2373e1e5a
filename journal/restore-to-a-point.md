# A restore takes its terms from a timeline, and its revocations from every related log

**Status: current.** It extends [a restore by redo](restore-by-redo.md).

## The problem

A restore was a snapshot plus records. Whatever else decides an outcome lived only in snapshots, and independent checks found each omission in turn:
[closed ids](bugs/archive-restore-lets-an-expired-id-pay.md), [settings](bugs/archive-restore-undoes-settings-from-before-its-target.md),
[revocations](bugs/archive-second-restore-lets-a-revoked-key-in.md) and [earlier logs](bugs/archive-salvage-before-a-first-upload-hides-old-history.md). The cluster version was a fifth.

## The point

The *terms* are the limits, the cluster version, and how far history has closed its ids. Only a checkpoint changes them, and every checkpoint ends a segment.
So the state keeps a timeline of the terms, and a segment's descriptor lists the changes between the previous record and its own first.

| Option | Verdict |
|---|---|
| A snapshot at each change | Under retention, ids close at nearly every checkpoint. In an outage, each replica would have to pin every such checkpoint. |
| Records for the changes | Readers of the log would meet a new kind, and a `backup` would take a position. |
| The uploader's current terms with each batch | It needs no new state, but a batch of a backlog spans many changes. |
| An object for each change | Nothing would show that the last one is lost, and pruning and `verify` would need rules for it. |
| **The changes in the segment's descriptor** | No record can be restored without its terms. Loss, repair and pruning work as before. |

The first design forgot a change once it was archived. But `archive repair` writes descriptors again, and a different descriptor counts as a fork. So a change is kept as long as the next segment is.
At most 4,096 changes are kept between two records, so that a descriptor stays under 1 MiB. Beyond that the newest replaces the last, and a restore to a time among those that were replaced gets earlier terms, unless a snapshot has its own.

The timeline says which segments were thinned, and not which seconds they closed: one segment can close 100,000 separate seconds. The restore runs the sieve over those segments again.
It deletes no record and no receipt, so a retry may get its first receipt where the old log would have said "id expired". The new log expires that history once its own archive has it.

A position means the last instant at which the log ended there, since that is what `backup` reports. Only a time can fall between two changes at one position.

## The present

`salvage/inherit.go` has the one table of what a new log inherits. Revocations, members and addresses are the latest that the bucket knows, among all logs with a common predecessor.

| Option for revocations | Verdict |
|---|---|
| Those of the log that ran last | A drill that outlives the real cluster would let in every key that was revoked since the drill began. |
| The union of all lists | A name has one token. An old list would bring back a token that was replaced, and so the certificate that holds it. |
| **A three-way merge** | Another log adds only the revocations that the restored log never had. It lifts none. A successor counts whatever its clocks said. |

A token loses if any log had that token in its oldest snapshot, and has replaced it since. Otherwise, as when two logs that ran side by side each revoked the same name, the token of the log that ran last wins. Members and addresses also come from the log that ran last. So a drill should restore from a copy of the bucket.

## The test

`TestARestoreGivesTheStateAtItsPointInAnyHistory` makes chains of four logs, with outages, prunings, upgrades, changes and revocations, and compares 48 restores in each chain with what the live log showed. It also checks that each undone payment is counted and exported once. CI runs 24 seeds, of which 12 begin at version 5.
It once made a `backup` at the start of each log after a pruning, which hid [a bug](bugs/archive-upgraded-log-cannot-be-restored-before-its-first-snapshot.md).

It found one more bug: [a new log could not be restored to a point before its first snapshot](bugs/archive-new-log-cannot-be-restored-before-its-first-snapshot.md).
