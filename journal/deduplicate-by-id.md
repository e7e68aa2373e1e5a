# Execution deduplicates by the operation's id, against the retained history

**Status: current.** Since cluster version 5 [expiry frees no id](answers-for-expired-ids.md).

A client that retries a transfer must not move money twice. There are no client sessions: the operation's id is its idempotency
key, and execution looks for that id in the retained history. [The duplicate pre-check](duplicate-pre-check.md) and
[the horizon](horizon-stops-late-duplicates.md) were added to this later.

**An older word on this page:** *rot* means corruption.

## The problem

A client that gets no answer can't know whether its transfer committed, and must send it again: perhaps
from another process, through another replica, after a view change or a rebuild. The money must move once,
and the second answer must be the first.

## Options

Only the last was built. The others were ruled out by argument, not by measurement.

| Option | Why not |
|---|---|
| A client table, as in the paper: the last request number and reply of each session | A retry from a new process is a new session, and that is the commonest retry. 40,000 sessions need eviction, and an evicted session has no safe answer. |
| The primary filters duplicates before it appends | It would have to know every id in its uncommitted tail and a new primary would have to execute before it could accept anything. The index would sit in front of replication instead of behind it. |
| A table of id → reply, in the checkpoint | 15 billion rows in every checkpoint, which would then not be small, or not be the same everywhere. |
| **Duplicates go through the log, and execution finds them in the history itself** | Chosen (`a9ad9f1`). |

A duplicate costs its bytes in the log, and nothing in the segments.

## What follows from it

**History is the reply cache.** A record has the outcome, the time and the whole body, so "the same id with
another body" is an exact comparison, not one of hashes.

**The index is only a hint.** It gives candidate positions, which are checked against the record. So it can
keep 48-bit hashes, needs no log of its own, and may differ between replicas. The one thing that it must never
do is miss an id. Our first design asked "do you cover the history?" before and after each search; but a rotten
file can be dropped and made again between the two questions. The search now checks coverage itself, under
the lock in which it looks.

**Expiry is part of execution.** If two replicas disagreed on whether an id had expired, one would move money
and the other not. So retention advances at checkpoints, which fall on entries that the log determines.
Entries are prepared in groups for speed, and a group ends at a checkpoint, because the retries that it had
settled may no longer be retries.

**A rebuild copies outcomes and never executes old entries**: it couldn't, since the ids that were retained
when they first ran are gone.

**Ids are hostile input.** The tables of accounts and of the ids within a group use a hash with a secret seed.
The log's id would have been a convenient seed, but clients know it.

## The limit

The window is the retained history and no more. We didn't make an expired time-ordered id an error, though
its timestamp would allow it: the promise would then depend on the client's clock and on the kind of id.

## Evidence

`TestAgainstModel` compares every receipt with a plain model, and then demands the same receipts, hashes and
files from a store that is crashed, rotted and sent to copied checkpoints. 5,000 seeds passed at `cc6910d`.
