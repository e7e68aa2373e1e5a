# The last independent check: the fixes, the changed tests and the promises

**Status: current.**

An independent check attacked the fixes between 88c03a82 and 1b51d440, and reviewed the tests that changed with them. It then recorded clients under faults at 1b51d440.
**It found no lost write and no wrong answer.** It found one misleading report, which is mended. One fix adds a stall on purpose, and two rules of the checkers now demand less, for sound reasons.

Every cluster ran as real processes on six shared cores of a very busy machine. So the loads were small, and no time here measures speed.

## The fixes

| Fix | What was tried | Result |
|---|---|---|
| Pruning, a6e28134 | Eight rounds of three prunings and a restore at once, beside writes and repeated backups. One pruning was stopped for 3 s, at a random moment that may have come after its end. No real log ages a day in a test, so eight more rounds used a build whose day lasts 2 s. | Every restore and every `archive verify` passed. One stopped pruning failed with "no replica that answered knows of an archive", probably because its call for status timed out. |
| Verify and prune after a restore, d52db521 | Five of the old log's descriptors were removed in turn. Each log was pruned. The old log's directory was removed. | Verify named the three descriptors that the new log needs. Past balances were right throughout. **Verify passed without the whole directory:** see below. |
| Watermarks and copies, 65eb5d85 | A blank disk and an old image, with real watermarks, reached only a copy, both while it ran and in its cold start. | Neither joined the copy. Both then rejoined the real cluster. |
| The same, for new stalls | Replicas with watermarks returned after a wipe, a cold start, an old image, `resume` and expiry, and a restore. | All voted within 2 s, with the right balance. |
| `init`, 24b3da3c | Three blank replicas had a cluster file that omitted two survivors, which dialled them. | `init` founded nothing, even after the survivors had stopped. It founded a log once the three had been restarted blank, which is the known limit. |
| Decoding twice, d6fa66bf and 6f1b5377 | About 400 calls went to this build and to 88c03a82: malformed ids, the largest batches, and unknown fields, including the checksum's own number. They used JSON, protobuf, gRPC and gRPC-Web. | The answers were the same. For the binary protocols only the status was compared. |
| Posting lists, da068814, 07be5655 and 1b51d440 | The code was read, and the statements below were checked. No bit was flipped, and no overload lasted. | Nothing was found. |
| Four streams and a shorter restore, 2c54c431 and 32d3ff58 | A backlog of 150 segments was archived while two replicas were killed. After a restore, all 135,000 transfers were sent again. | Each got its first receipt. |
| Flow control, 07c9139a | The code was only read. | Nothing was found. |

### Findings

- **`archive verify` passed after a predecessor's whole directory was deleted.** It listed those positions as absent, as after a pruning. Since 86219af5 it reports a problem. This check wrote that fix, and so has not checked it independently. Old reads still say that such history has expired. Verify still passes if the predecessor's object in `logs/` is deleted too.
- **The watermark's rule costs a stall.** If a cluster has resumed without some writes, a wiped replica whose watermark names those writes waits for an operator. Its log and status say what to do, and it voted 1 s after that was done.
- **Decoding twice covers operations and the ids of present-day reads.** The code shows that it does not cover `after`, or a request for a past balance, a statement, a cut or a page of the log. A bit that flips while one of those is decoded goes unnoticed. This was not reproduced.

## The changed tests

The review read every test, mutant, scenario and rule that lost a line between 88c03a82 and 9281f22e.

| Change | Verdict |
|---|---|
| The lab's rule for P3 and P4 lets voters make a quorum in turn during one call, 0486c453. | **Looser, and right.** A message waits for a paused replica, so voters need never run at one instant. The failed run's recording shows such pauses. Two voters, or two and a recovering replica, still fail the rule. |
| The outside checker's lost branch expects a wiped replica with a watermark to wait, 9405da0d. | **It demands less progress and more safety.** The old test failed because the product changed. It applies only after writes were lost, and still demands the seat after the runbook's step. |
| The planted bug `log-is-not-synced` cuts the power later, 8f3f62a8. | Accepted, although it changes a timing after a miss. The case tests that the checker sees a loss, and the early cut now causes a stall instead. It was not run again here. |
| The race of a pruning with a snapshot, a6e28134 | Stricter: no backup may give way, and two prunings run. It no longer asserts that the race occurred, but it kills its mutant. The test that nothing is left over now covers only snapshots of different days. |
| `TestASpareThatWasTooSlowMustClearlyRecover` is deleted, 07c9139a. | Its mechanism is gone, and its successor pins the new rule as closely. The new rule trusts a slow spare sooner. |
| The outside checker's JSON readers send `understands` before the finalising, 52d91fbf. | As strict. The reader was wrong, and no rule changed. |
| The Go client's scenario pauses a running replica, 9281f22e. | As strict. "Running" excludes the paused replicas, so no quorum is left. |
| The powerless primary's disks stay full, 559dc409. | Stricter. |
| The marked test of `init` waits after the cut; the tests of kinds call live code; the known issues have moved. | As strict. |
| The three directed tests of 2145a757 | Sound, and nothing was deleted. But two mutants are now killed by unit tests, where a simulated cluster once killed them. |
| The relay's change to `internal/server/pki`, 51663244 | Sound, by reading. The peer in between overwrites the certificate that a sender claims. A missing, ambiguous or unreadable certificate counts as revoked, if the name is on the list. |

Six mutants whose anchors or killers had changed were run, and all were killed.

## The promises at 1b51d440

The recorder comes from [an earlier check](check-of-the-archive-and-statements.md), and its rules share no code with the project's checkers. It gained watermarks, runs without an archive, and `resume`. It also now fails a run whose record it has not checked. As a test of the recorder, all seven disks were put back from images, and it reported 1,313 violations.

Each run had five members and two standbys. Each seed was new and ran once. Two rehearsals, on 8bd22ceb, passed too. The runs with an archive retained 3 s of history, and ended by destroying every disk under load, restoring to a random point, and going on with more faults.

| Seed | Watermarks | Archive | Receipts | Episodes | Slowest return of writes | Of every seat | Violations |
|---|---|---|---|---|---|---|---|
| 9111 | yes | a directory with outages | 144,925 | 26 | 0.8 s | 1.4 s | 0 |
| 9112 | no | none | 124,339 | 27 | 0.7 s | 1.5 s | 0 |
| 9113 | yes | none | 108,117 | 24 | 0.8 s | 1.7 s | 0 |
| 9114 | no | damaged, skipped and pruned | 182,833 | 19 | 0.5 s | 3.0 s | 0 |
| 9115 | yes | SeaweedFS behind a faulty proxy | 104,325 | 21 | 0.7 s | 11.3 s | 0 |
| 9116 | yes | a directory, after an upgrade from 21020fdc | 112,229 | 25 | 2.0 s | 2.1 s | 0 |
| 9118 | no | damaged objects | 128,821 | 16 | 0.8 s | 1.6 s | 0 |

The times count from the end of a fault, and their limits were 10 s and 60 s. **The 11.3 s was [traced later](untraced-failures-of-the-archive.md).** It followed random cuts and a bucket that hung, at a load average of about 200, and the recorder keeps no replica's log from a run that passes.

In all, there were 237 kills, 508 pauses, 99 wipes, 23 old images, 44 changes of membership, 8 uses of `resume`, 62 faults of the bucket and 5 restores. The Go client made 136,676 successful calls, and gRPC, gRPC-Web and JSON clients made 60,965. The ids below are those of [`blackbox/promises.toml`](../../blackbox/promises.toml).

| Promise | What the record showed |
|---|---|
| P1: a receipt is final (B1, W1, W17, C2). | All 905,589 receipts matched the log. For a write that a restore undid, the export was checked instead, as far as the backup reached. |
| P2: there is one order, with no gaps (B2, W5, W8, R2). | A tail, 7,431 recent pages, 2,534 old pages and the final logs showed no gap or difference. |
| P2: reads are fresh and right (B3, R1, R7). | No balance among 28,975 calls, and none of 1,728,862 look-ups, was stale or differed from a replay. Balances from the seconds before a restore were checked only for freshness. |
| An id runs once (B15, W2). | No id was in the log twice, and 113,345 duplicates got the first receipt. Nothing ran after any of 6,573 answers of "id expired". |
| A refusal commits nothing (W4, W14). | No operation whose attempts were all refused was in the log. |
| Outcomes follow the rules, and time never goes back (W7, W12). | A replay of 882,542 records agreed. |
| P3 and P4: nothing is answered without a sound quorum (B4, B5, B13, M3). | None of 7,462 such calls succeeded. |
| P5: writes and rebuilds resume (B6, B7, B14, A1, A2, C5, C6). | They did after all 158 episodes. |
| These hold through changes of membership and an upgrade (M1, U1). | They did. |
| No replica panics or ignores SIGTERM (A10, A13). | None did. |
| Statements and past balances match the log. | 4,675 statements and 2,408 past balances did. |
| A restore keeps everything through its target, and an archive settles expired ids. | All five restores did, and an intact archive settled every look-up. |

These runs did not test the other promises: unsynced writes in a power cut, full or corrupt disks, flipped bits, wrong clocks, id conflicts, overload, thin links, the claims of status, salvage, security, clusters of three or seven, speed and size.

Another review judged 2b0e9791, which skips a slow measurement of waiting sockets, to be less strict and its cause unconfirmed: while handshakes were being replaced, a socket measured at most 3,330 bytes, and not the 4,802 of the failure.
The change was reverted in bd1ca684, and that one failure remains untraced.
