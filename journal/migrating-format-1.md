# Format 1 is migrated offline, from the best log of a quorum

**Status: current.**

## The problem

Stored data must open, whole, in every later release. A directory that cf594d3 wrote was refused, with the advice to run the old release.
Its entries, rosters, manifests, settings and label all differ from today's, so the two builds cannot talk, and a rolling upgrade is impossible.

## What was found

Segments, the accounts' parts and operations still have the same bytes at cluster version 1. So the reader needs only the label, the manifest, the settings and the write-ahead log.

## The options

| Question | Chosen | Rejected |
|---|---|---|
| History | Copy each blob, checked against its hash. A second run keeps what the first copied. | Executing every record again cannot work once history has expired. Hard links would save the space, but tie the new directory to the only way back. |
| Which directory | The operator carries each log's end, as a short text, to one machine. The command applies the rule of a view change: the best log of a quorum. | "Any directory after a clean stop" loses writes without a word: in one run, the five logs ended at three different entries. Reading all five directories needs them on one machine. |
| The uncommitted tail | Keep it. An entry's commit is recorded only in later entries, so the last acknowledged writes always look uncommitted. | |
| The log's id | A new one, with the old as its predecessor, as in [a salvage](salvage-begins-a-new-log.md). | With the old id, a rehearsal and the real migration would be two ledgers that no client could tell apart. |
| The cluster version | The newest. Retention is lifted during the four upgrades. | At version 1, the migration's own checkpoints would expire history and free its ids. Without the lifting they still did: the test with expired history fails. |

Two things were easy to miss.

- **The outcomes in the tail depend on where checkpoints fell.** At cf594d3 an id was new again once a checkpoint had expired its record. A killed replica's log can span checkpoints that never became durable.
  So the reader has that release's schedule, and the machine's own rule by size is turned off meanwhile. One fixture sends the same 16 ids six times, so that a misplaced checkpoint changes its balances.
  A wrong size for the short form still passed that test, so the test now also compares the schedule with the old directories' markers.
- **Revocations were a file,** which today's build does not read. A migration of the data directory alone would have let every revoked certificate back in.

## The run by hand

Five replicas of cf594d3 took 3.5 million operations on 300,000 accounts. One was killed and restarted on the way, another was killed 3 s before the end, and then all were killed under load.
The old release then restarted a copy of the five directories, to give the expected answers. The migration was itself killed, and run again. The machine was overloaded, so the times are rough.

| | No retention | `retain_size = "60MB"` |
|---|---|---|
| `tail` | The same 3,545,343 lines | The same last 1,204,976 lines. The 146,342 before those were past their retention, and had only awaited a checkpoint. They expired at version 5, so their ids stay used. |
| Balances | The same 242,479 | The same 173,429 |
| The last run of the command | 1.3 s and 150 MB of memory, with the 193 MB of history already copied | Under 1 s |

The old directories' sizes and times did not change, and a revoked certificate was still refused. The first comparison of balances was of two empty files, because the script asked for too many accounts in one call.

## Limits

- It was not run at terabytes. Memory holds one segment or one file of the log, the accounts, the id index's budget, and 56 bytes for each entry after the checkpoint. An interruption repeats the indexing.
- Corruption of a log's very last entries looks like a shorter log. Another replica's end then beats it, as in the old protocol.
- The command trusts the ends that it is given. It notices a restart of the old cluster only if its own directory has changed.
- `status` calls the predecessor "salvaged".
