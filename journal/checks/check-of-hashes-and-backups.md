# A check of the table of hashes, and of backups

**Status: current.**

An independent check tried to break [the table of hashes](../the-log-holds-every-segments-hash.md) and [the rule for backups](../a-backup-means-a-restore.md), as an operator could.
It ran on 2272fde3, with 862f73da as the old release. The runs that had found a fault were repeated with the fixes.

## What ran

Each run had three real replicas on one busy machine, with 4 s of retention. A record of every acknowledged payment judged the reads of the log, look-ups, past balances and statements.
A test copy was an image of the same cluster, which paid other amounts at the same positions. To judge a restore, a drill was started on its directory, and a balance was compared with the record.

| Runs | Size | Result |
|---|---|---|
| A copy's objects of random kinds were added, or written over the log's, or put in their place. A replica was then killed or wiped. At version 6, at 7, and after finalising. | 179 mixtures, 9,925 reads, 537 plans, 134 drills | No foreign record. One mixture made lost history look expired; see the limits below. |
| The same at the archive's end, with a copy that was level or ahead | 53 mixtures, 98 drills | Each `backup` or repair that succeeded could be restored. **Fault 2.** |
| Each kind of object was flipped, truncated or deleted | 52 cases | `backup` never passed what a restore then failed. A repair passed only if `archive verify` did, and so failed for each lost manifest. |
| 862f73da was upgraded and finalised with its bucket away, swapped, mixed, pruned or inherited. Replicas were killed and wiped meanwhile, in most runs under a light load. Two restores and a salvage followed, and then a mixture. | 8 whole runs | Backfills ended once the bucket was sound, and a stopped backfill held back neither expiry nor backups. **Fault 1.** |
| A stand-in for S3 gave a gateway's answers, or cut its own short | 22 rounds, 372 reads, 110 plans | No false absence, and no changed plan. **Fault 3.** |
| A copy's posting lists beside the log's or in their place, its parts under the log's names, and parts that were lost, flipped or cut short | 6 cases, 430 reads | Every read was answered, and was right. |

`cut show` answered "no cut has the id" for ids that never made a cut, before and after history had expired.
The earlier checks' scripts for [a gateway's 404](../bugs/archive-gateways-404-drops-a-revocation.md) and for [the last writes before a salvage](../bugs/archive-last-writes-before-a-salvage-cannot-be-restored-to.md) pass once `--replaces` is added.

Not run: a real S3 service, five replicas, heavy load, a table of hashes with several parts, and decay that no listing shows.

## What broke

1. [A copy's payments were served for history that was pruned before the upgrade.](../bugs/archive-copy-fills-history-pruned-before-the-upgrade.md)
2. [A sound archive was refused after a copy's segment had been moved away.](../bugs/archive-dispute-outlives-the-copys-segment.md)
3. [`archive repair` exited with 0 if it could not read the bucket.](../bugs/archive-repair-exits-0-without-its-check.md)

All three are fixed. The guarantees now name two more cases of the limit on earlier archives:

- A gap from before version 7 has no hash. If such a gap of a copy is in the bucket, and the log's own descriptors there are lost, reads say "expired" and not "missing". Refusing such gaps would refuse every earlier pruning. `TestACopysGapOfVersion6ExplainsALossAndHidesNoSegment` pins this.
- By reading: a restore to exactly a copy's snapshot, in history that was pruned before version 7, redoes no segment that could be refused. The log's own oldest snapshot may lie at a gap's end too.

## What was left

- A damaged posting list fails `archive verify` and `archive repair` until an operator deletes it, as they advise. It cannot make a statement wrong: a list is used only if its stamp matches the log's own record, and that stamp seeds each page's checksum.
- A repair does not write a damaged gap, or a damaged end of a batch, again. It names the object, and exits with 2.
- While a copy's segment stops a backfill, status gives its usual advice for a failing archive: to skip, or to choose a new archive. Neither is needed. Moving that segment away is enough.

## The changed tests

This covers b19aba00, 0ef7f2a3, 6f2971b5, 9b038982, e7de0f07, b3fa9ab2, 2c25264a and 4dc7795a.

| Test | Verdict |
|---|---|
| The archiver's tests of copies | **Weaker, with no line changed.** Their fixture takes the newest version, where hashes hide the defences of version 6. With the comparison of signatures removed, or the checks of the bucket around a read, they all still passed. `TestBeforeHashes` now runs them at version 6 too, a new test needs each check of the bucket, and two mutants guard both. |
| `TestNoUnreadableOldObjectStopsABackup`, renamed | Rightly changed, since the old test demanded a backup that could not be restored. But nothing showed that backups resume. It now requires the object's name in the error, and a backup and a restore once that object is deleted. |
| `TestARepairWritesTheHeirsGapAgain` | It replaces a marked test that never passed, and that asked `verify` to guess. It now also reads the inherited history, and checks where two restores end. |
| `checkSharedSegment` | As strict. Its setup deleted a snapshot and kept the marker, which is now rightly a loss. The assertions are unchanged. |
| `archive.txtar` | Stricter: it requires exit code 2 while old snapshots are lost, and 0 after the pruning. |
| The tests that became limit L2 | Their cases at version 5 were marked, and never passed. Each now pins version 5, and requires the right answer at 6 and 7. The exact stories at version 5 are gone, and the others are unchanged. |
| `isMarker`, `catchUpTo`, `expectEachFoundByTime`, the bucket's contract, the simulator | As strict, or stricter. The other commits only add tests, or change none. |
