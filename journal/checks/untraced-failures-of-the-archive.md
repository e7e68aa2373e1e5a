# Three failures of the archive that had not been traced

**Status: current.**

Their runs left no logs, so each verdict rests on a reproduction of the symptom.

| Failure | Verdict |
|---|---|
| [An archived `ReadLog` did not cover 6,000 records in 30 s.](check-of-the-archive-and-statements.md) | [A bug, and fixed.](../bugs/client-statement-of-a-quiet-archived-ledger-never-ends.md) Small segments were read one after another. With three real replicas, 18 records a segment and SeaweedFS 30 ms away, e27a0155 read 4,695 records in 30.5 s. The fix reads 6,123 in 6.2 s. |
| [A `%` in the prefix failed every upload, once.](check-of-the-archive-and-statements.md) | Not reproduced, and the cause is still unknown. Both builds uploaded, verified and read 2,000 segments under `led%25ger%2541`. A new SeaweedFS stores one object and then none for 15 s, which would look the same, and that check had met this elsewhere. |
| [Seats took 11.3 s to return after a bucket had hung.](last-independent-check.md) | [A bug that fits it is fixed.](../bugs/archive-rebuild-waits-for-a-request-that-hangs.md) A rebuild waited 10 s for a hung request while the bucket answered others. A bucket that hangs altogether costs about half a second. Both were measured on a simulated network. |
