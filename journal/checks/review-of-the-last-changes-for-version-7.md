# A review of the last changes for version 7

**Status: current.**

An independent check of 946a0558, by reading alone. It asked whether a change could lose a write, run an id twice or give a wrong answer, and whether each changed test is as strict as before.
One change weakened a guard, and two scenarios count less than they did.

## The product

| Change | Verdict |
|---|---|
| 084ecb7f: a dispute ends with its segment | **One fault.** `Disputes` now takes any position within a disputed segment as proof that the segment is gone. But `OwnedThrough` could return the last record that two branches share, within that very segment. So `set archive` could accept the other branch's archive, if the fork lay in the last block of its last segment. The audit still refuses an archive that began at version 6, and otherwise compares receipts unless the log forgets ids. The remedy is for `OwnedThrough` to return zero for a position before the last dispute's end. The changed tests only add checks. |
| 92cd2b28: a founding beside a copy | Sound. A copy reports no history, and a disk gains history only from a founding that has passed the guard. With such a disk, blank disks could already found the log. A copy that knows of a commit still ends the founding. No mutant covers the comparison of log ids. |
| ac2c138e: old reads while a checkpoint is late | Sound. The archive is read only below the end of the hashes, and the rest comes from the replica's own segments. A wrong hash in an unconfirmed checkpoint makes the log's own object look foreign, and admits no other. |
| 7e27f514: a restore keeps the cluster version | Sound. The property test still demands one exact version, now the latest, and still checks the target's. An upgrade that never reached the archive is not kept. A later log in the bucket that has finalised raises the version too, even if it was a drill. |
| f3c2561c: a repair that cannot check | Sound. A success became a failure. |
| 62f11a2f: waiting reads ask less often | Sound. Only the time of a request changes, by at most an election timeout. The rule that answers a read is the same. |
| da0cf37f: keepalives count as life | Sound. More followers count as live, and that decides only a handover. The fixture gives the new field the old one's value, so each case is as it was. |
| 579074f7: turns for long canaries | Sound. The best of four short canaries only permits a long one, which must still give the proof. The next is due within eleven seconds. |

## The tests and the lab

| Change | Verdict |
|---|---|
| 94ebf59c: huge pages, and one status in a step | As strict. The modelled clients may learn of a degraded replica one step later. |
| 2b3b3f70: one decoding of a broadcast | As strict. Only equal bytes from one sender share a message, and each replica still decodes its own frame. Operations are keyed by a hash of 128 bits. |
| 5b6ec670: the failed sync of the hard state | Stricter. It adds a test, and the mutants that moved are unchanged. |
| 306d258b: the mutant `roll-call-preempts-an-election` | As strict. The patch is the same, and so is the script's check that no roll call begins. The script's case for version 4 went with that version. |
| `targets/crowd` and `targets/sale` | **Looser, with a reason.** "Calls that failed" now leaves out retries that were told "unknown, expired". Retention gives that answer with no fault, and the checker still judges each one. An id in doubt still counts. |
| `capacity` | Another measure, with no fault in it: 30 s at the peak, in place of the best 3 s. No other scenario lost or changed a line, and `internal/testing/promise` is unchanged. |
| 038840be: calls that are due together are joined | The checks are as strict, but the workload differs. Each call keeps its own record and due time, a joined call has the earliest deadline, and the order within it is checked too. Fewer lone calls meet in the Go client's queue, and the generator may sleep four times as long, up to 1 ms. Scenarios with batches, impatient callers, resends, churn or stock clients join nothing. |
