# A check that an id runs at most once, on real processes

**Status: current.**

An independent check listed what the documents promise about ids in cluster version 5, and tried to break each promise, at commits from 461b68d4 to 6d1923a4.
In a cluster that was founded at version 5, no money moved twice, no receipt changed, and no look-up called a payment absent.
Finalising an upgrade could pay twice, or refuse every new payment. Both are fixed. Kept receipts can still fill a disk so that UUIDv7 ids are refused too, until space is added.

## Method

A load of its own sent new operations, retries, retries with another body, and look-ups, and recorded every answer. It compared each answer with the id's first receipt
and with a tail of the log. At the end it looked up and retried every id, and compared the balances. The program was not kept.

- **Interfaces:** the Go client (and so the batch stream) and the command, of this build and of 21020fdc; grpc-go and JSON, single and in batches, with and without `accepts_expired`.
- **Ids:** UUIDv7 of now, of 400 days ago, of up to 30 s and an hour ahead, and sparse; UUIDv4, names and raw hashes; openings, declined transfers, and repeats within a batch.
- **Sizes:** mostly five replicas, 3 to 20 s of history, segments of 128 KiB, and about 1,000 new ids a second. All shared four cores of an overloaded machine, so times are rough.

## The promises

| Promise | Tried | Result |
|---|---|---|
| No id runs twice. A retry gets its first receipt. Only a UUIDv7 gets "id expired". No look-up denies a payment. | 14 minutes of random faults, with 777,000 ids: kills of one, two or all, pauses, partitions, wipes, flipped and deleted segments, kept receipts and index files, and changes of retention | Held, except for find 2. |
| The same after a salvage, at a promoted standby, and on disks that another program fills | One run each | Held. |
| The same, whatever the clocks say | All clocks an hour ahead, and then 50 minutes behind, by an overlay on `time.Now` | Held. |
| `verify` and `salvage` notice damaged kept receipts. | Each of 24 stored files deleted, and flipped, in turn | Both refused for 18. In another run, every id survived the deletion, on all replicas, of the six files that `verify` did not miss. |
| `after` prevents a second payment once `retain_ids` drops receipts. | Two minutes of faults, in a build whose least `retain_ids` was 10 s | Held. Find 7. |
| A rolling upgrade with retention stops no writes. | 60 s of history; also with short history and absent replicas, and with all killed within 0.4 s of `finalize` | Held. With 12 s of history or less, version 4 refused a few writes as stale, as documented. Finds 1 and 5. |
| No answer invites a second payment, and old programs keep working. | Each interface's answers were tallied and read. | Finds 3 and 7. |
| The cost in disk is visible, and UUIDv7 ids go on when receipts crowd a disk. | Disks of 130 to 700 MB, filled | `status` always warned. Finds 4, 6, 8 and 9. |

**At scale,** three replicas with default segments took 30 million random ids at 500,000 to 630,000 a second, while history expired. No batch took over 0.11 s. A replica peaked at 850 MB of memory
and 80 open files. A wiped replica was back in 8 s, and a restart of all took under 3 s. With every index deleted, writes waited 9 s. In the end 26 million receipts took 23.8 bytes each, and the index 14 bytes an id.

## Finds

| | What happened | Outcome |
|---|---|---|
| 1 | If version 4's history spanned under about 6 s, the UUIDv7 ids that expired just before `finalize` paid twice. The upgrade closed dates only up to 5 s before itself. | Fixed, and checked again. |
| 2 | An account can be opened with the id of an expired UUIDv7 transfer. A look-up then shows the opening, and not the payment. | Stated in [the guarantees](../../docs/guarantees.md#exactly-once). No money moves. |
| 3 | When one caller of the old Go client looks up an expired id, the look-ups merged with it fail too: 107 of 21,708. The old command's error for a paid transfer begins "refused, not committed". | A server cannot mend it. It is an upgrade step. |
| 4 | On full disks `status` advised less history. With random ids that deleted 98% of history and halved the free space, since a receipt is larger than a small record. | The advice and the confirmation now say so. Checked again. |
| 5 | After clocks had been an hour ahead for 3 s, `finalize` closed the coming hour, so every new UUIDv7 got "id expired". | `finalize` now refuses. Checked again. |
| 6 | After random ids were refused, UUIDv7 ids filled the disk for good: each pushed out a record that left a receipt. | A reserve cured it at 7930cb2d, and a smaller slack brought it back at 4976d1ba. It is larger at 379a57f8, which no independent check has tried: see below. |
| 7 | The Go client put one call's "will never run, do not retry" into the error of another call, which was still in doubt. | Fixed, and checked again. |
| 8 | UUIDv7 ids from a clock that is an hour ahead all leave receipts, but passed the refusal, and `finalize` asked nothing. | They are now refused, and counted in the reserve. One run passed, with about as little margin as find 6. `finalize` was not tried again. |
| 9 | Any `retain_ids` cancelled that reserve, even if no receipt was due to be dropped for 90 days. | The reserve now stays, and the run ends as in find 6. |

To see find 6, give three replicas 400 MiB each, `retain_size` 60 MB, segments of 1 MiB and checkpoints of 4 MiB. Send random ids until they are refused, and then only UUIDv7, at 150,000 a second.
At 7930cb2d the refusal came after 4.7 million ids, and 10 million UUIDv7 followed. At eb0da0b4 it came after 5.2 million, and all writes stopped after 4 million UUIDv7. At 6d1923a4 they stopped after 5 million.
The reserve was then [enlarged](../kept-receipts-are-thinned-segments.md#what-failed). In one run by its author, the refusal came after 4.2 million ids, and 9 million UUIDv7 followed with none refused. The case with `retain_ids` was not run again.
The reserve seems to omit the growth of the headroom, and the expired records that await thinning. A disk of 130 MiB that filled in about 9 s, before anything could be thinned, got no such refusal in time.

Finalising also closes every date from 2026 on, even from before the log was founded. The guarantees now say so.

## Faults of the check itself

- It deleted a replica's temporary file, and the replica stopped, as documented. The run was repeated with the same seed, sparing such files.
- Its proxy was slow to tell which replica had dialled, which stalled all links for up to 13 s in two runs. With that mended, the longest gap in writes was 1.6 s, in a run that killed all replicas 27 times.

## Not tested

The batch stream inside gRPC; a real `retain_ids` of a day or more; power cuts that lose unsynced data; clocks that differ between replicas; a rollback before `finalize`; an index that outgrows its memory at scale.
