# Ids, posts and the upgrade to version 7

**Status: current.**

An independent check, on five real processes and a busy machine. It found one way to pay twice, and one live rule without a test. Both are mended.

## What was run

| Run | Builds | What happened | Result |
|---|---|---|---|
| A recorder of every call, three runs | 2d1c958f, 7166b7ef, and 9ea66653 with the fix | Retention and an archive. Kills, pauses, cut and slow links, wipes, old disks and power cuts. Two runs upgraded from 862f73da, rolled back, had faults on mixed builds, and finalised, once amid faults. The third had a restore and a salvage. | 602,338 records and 643,722 receipts, with no violation |
| `blackbox/run -archive -retain 30s -earlier`, seeds 7101 and 7103 | 2d1c958f, and 9a06f3f0 with the fix | 27 episodes and 241 faults | 367,786 writes, with no violation |
| A checker of ids, eight runs | 2d1c958f to c81b46a1 | Below | 337,526 ids in 158,355 calls and 5,091 commands, with no violation |

The recorder and the checker of ids are not in the repository.

**The checker of ids** used builds whose least `retain-ids` was lowered, and set that to 8 to 12 s. It sent every kind of operation by gRPC, gRPC-Web, Connect, JSON and the Go client, with `after`, without, and on only some of a batch.
The commands were those of e27a0155, of 862f73da and of this build. Ids were names, UUIDv4, and UUIDv7 dated from years behind to years ahead. Some were looked up before their first write, or retried with another body.

Logs began at version 7, or forgot ids under 21020fdc, e27a0155 or 862f73da. They were then migrated, restored or upgraded, and finalised, mostly amid faults. Eight restores went back by 1 to 48 s: one from an archive of e27a0155,
and one to before the finalising. Five salvages used a disk that was behind. Three runs turned `retain-ids` off again.

Ids that had run got "id in doubt" for 8,967 retries. There were 31,755 answers "id expired" and 8,356 "absent", each checked against the log. As a control, a cluster that was left at version 6 gave 799 reports of a second run.
A ninth run stopped early on a mistake in its script, and had reported nothing.

## Verdicts

| Promise | Verdict |
|---|---|
| P1: an acknowledged write is durable, and its receipt is final | Kept |
| P2: one order, and reads reflect earlier writes | Kept |
| P3, P4: no vote before recovery, and no write without a quorum | Kept |
| P5: writes and rebuilds resume unaided | Kept |
| A refusal commits nothing. A batch keeps its order, and a transaction is atomic | Kept |
| A reader sees only committed records, with no gaps, also from the archive | Kept |
| No id runs twice at version 7, under any setting | **Broken** for [a call of an earlier Go client](../bugs/client-earlier-after-covers-a-forgotten-retry.md). Kept from c81b46a1 |
| "Id expired" means that the id will never run | Kept. An answer that came after a restore's or a salvage's point was not held against the new log |
| A look-up never calls an id absent that has run | Kept. The control met limit L2, with an id that was over a year ahead at version 6 |
| A recent UUIDv7, or an id with a recent `after`, is not in doubt | Kept, unless ids from fast clocks shared its second, as documented |
| An earlier client takes no id in doubt for a decline, or for "never" | Kept |
| An `after` beyond the log's end gets `WRONG_LOG` | Kept |
| A post that arrives after its hold's deadline is not applied | Kept. Of the posts sent within 0.3 s of a deadline, 2,619 timely ones were applied, and no late one. 2,231 late ones got `HOLD_EXPIRED` |
| Receipts are dated to within 0.1 s plus the network's delay | Kept. The earliest was dated 64 ms before it was sent |
| The same two promises with wrong clocks, or a machine whose clocks were suspended | Not tested on real processes |
| A rolling upgrade from 862f73da stops no writes, and can be rolled back | Kept. On mixed builds and while finalising, the recorder's receipts never paused for a second |
| `finalize` refuses mixed builds, and the old build then changes nothing | Kept |
| A write with an unknown field is refused | Kept, for 44 requests in five encodings. The batch stream has only its own test |
| Migration from cf594d3, `retain_size`, S3, revocation of replicas, corrupt memory | Not tested |

Two cases remain, both by the manual's word. A restore to a point before the finalising gives a log at version 6, where a retry without `after` pays again until the operator finalises.
And an `after` from beyond a restore's point is untrue of the new log, if its id first runs there in a batch with a lower value. We reasoned out the second, and did not run it.

Afterwards the first was [fixed](../bugs/archive-restore-undoes-the-refusal-of-forgotten-ids.md). By reading, the second cannot happen: both the Go client and a single call send a batch's greatest `after` as seen, so a log that is shorter refuses the batch.

## The changed tests

| Change | Finding |
|---|---|
| f761463a, 5094c167: the simulator's `after` | As strict. Three random writes in ten still have none under `retain_ids`, and nor do scripted retries. 400 payment seeds reach both new probes. The oracle no longer excuses an absent id from a fast clock. |
| Seed 1000000428 | A wrong test. At f761463a it fails because the disks never fill: the filling writes have no `after`, and are rightly in doubt. It passes there with 5094c167's change to the clients alone. |
| `TestALaggingReplicaAnswersNoRetry…`, `lookup_forgotten_test.go` | As strict. Each reaches the same state by a way that version 6 or 7 has, and fails if it does not get there. |
| The two deleted tests of f761463a | One was expected to fail, and limit L4's test has its case. The other checked words that `wantInDoubt` now checks. |
| 1f110a2f, c9a0e4a5, 6f4d2e4f: the clocks | Stricter. Two marked tests now pass, and the sweep has 22 moments in place of 6. Each retargeted mutant removes the new rule's counterpart of the old step. |
| The oracle's lead of 101 ms | Unchanged, and now stricter than the product. 600 seeds of only wrong clocks and grey faults pass. 862f73da promised "0.1 s plus the network's delay", so the text is not narrowed. But a peer's wait for its processor now counts as such delay. |
| 777f9ef9: revocations | As strict. Four tests that were expected to fail now check each side of limit L5. |
| f2d9c6ec: the shortcut's padding | As strict. The padded request still exceeds the shortcut's limit, and decodes to the same message. |
| 7ffe56e5: deleted tests and scripts | **One gap.** An early look-up must be repeated if it found an expired answer. That rule lost its test and its mutant, and matters more now that an id in doubt can run. 9a06f3f0 adds both. |

For 7ffe56e5 we went through the names of all deleted tests, scripts and mutants, and read those that might cover live code. The others that we read test deleted code, or have a counterpart at the live version. We did not compare coverage.
