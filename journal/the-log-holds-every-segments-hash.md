# The log holds every segment's hash

**Status: current.**

## The problem

A copy of a cluster has the same log id, and so writes objects with the same names. Once a segment had been thinned, the log knew nothing of it that could tell the two apart.
Version 6 added evidence piece by piece: a mark, announcements, an anchor, signatures of buckets and of descriptors, and a check of the bucket before and after each step of a read.
Each independent check then found a mixture that the evidence missed. Five marked tests still got a copy's payments, from
[old reads](bugs/archive-test-copys-bucket-at-the-same-url-is-served.md), [a bucket that came and went](bugs/archive-putting-the-bucket-back-serves-the-copy.md),
[a restore](bugs/archive-restore-splices-a-copys-snapshot.md) and [a skip](bugs/archive-of-version-5-adopts-a-copys-uploads-after-a-skip.md). All that evidence was bounded, while history is not.

## The decision

From cluster version 7, a checkpoint has the fingerprint of every segment that its log has sealed: 8 bytes of the last position, and 8 of a hash of the blob's name.
That guards against accidents, as the anchor of version 6 did, and can be compared with the `previous` field that descriptors already have.

**Where the table lives.**

| Option | Cost | Verdict |
|---|---|---|
| In the executor's memory, appended at sealing | A segment's hash exists only once the segment is written, so execution would wait for the disk, or hash each segment twice. A bookmark would have to carry the table. | Not built. |
| An append-only table like the accounts' attributes | Its last part is written again at each checkpoint, from rows that must all be in memory: 50 MB a year. | Not built. |
| The same, extended from the last part on disk | A damaged part would stop checkpoints until a peer had repaired it. | Not built. |
| A hash tree in the bucket, with its root in the state | Losing one node makes history unreadable, and repairs, moves and prunings must all keep the nodes. | Rejected at version 6 already. |
| **A function of the previous manifest** | Up to 64 KB in each manifest, and about 45 bytes for each full part. | Built. |

A manifest already names each segment that is whole. So a fingerprint moves to the table only when its segment is thinned, and a log without retention has no table at all.
The newest rows stay in the manifest until 4,096 of them fill a part, which no later checkpoint reads or writes. Execution does nothing for the table, and holds none of it in memory.
Peers compare manifests, so they compare the tables too. Rebuilds, scrubbing, snapshots, restores and salvages carry the parts as they carry any blob of the state.

These sizes are calculated, not measured. A segment every 10 s makes 3.2 million rows a year: 50 MB in 770 parts, whose names add 35 KB to the manifest. The archive copies the state once a day, and so the table too.

**History from before the upgrade.** Finalising cannot read the bucket, since no commit may depend on it. So the archiver fills the table in afterwards, one part at a time, by an entry that is a checkpoint and a compare-and-set.
It goes backwards, because the descriptor of a segment that is known to be the log's names the segment before it. Going forwards would have made listing cheaper, but nothing could have been trusted before the last row.
Where the chain ends, signatures and the anchor decide. An overlap or a contradiction stops the backfill there, shows in status, and holds nothing else back.

Positions without an intact descriptor get a blank row, which leaves them to the rules of version 6. A row that said "no segment" would be stricter, but would make history unreadable for ever if a lost descriptor were put back, or the cluster returned to an earlier bucket.
For the same reason, nothing is recorded before the archive's first segment.

**Who asks the table.**

| | Rule |
|---|---|
| Old reads | A name that the table contradicts is passed over, and a descriptor with another hash is refused. A posting list is tied by its stamp to a record that was read in that way. |
| Gaps | A gap has the fingerprint of its last segment, and a copy's gap explains no absence. |
| Positions without a hash | A segment in a gap of its own archive is [refused](bugs/archive-copy-fills-history-pruned-before-the-upgrade.md). |
| `archive skip` | Segments that expired unverified are adopted only if they are listed. |
| A restore | Its snapshot, the next and the newest must agree with every segment that it redoes, and the chain must be unbroken. Times, changes of settings and undone payments go by the newest snapshot's table, and beyond that by the chain. |
| `archive verify`, `archive repair` | Every segment and snapshot must agree with the newest snapshot. |
| `archive prune` | So must the oldest snapshot that it keeps. |
| A rebuild from the archive | Nothing new. It fetches blobs by the names in a peer's manifest. |

A restore refuses a mixture, although it could pick the segments that the newest snapshot lists. That snapshot may be the copy's, and only a running cluster could say so.

## What remains of version 6, and why

The plan was to delete signatures, announcements, the comparison by receipts and `Confirm`. None of them could go, since this build must run a cluster at version 6, whose state hash covers its memory of archives, and whose older replicas read the signatures.

| What | Still needed at version 7 | Can go |
|---|---|---|
| `Confirm` around each step | Only while some hash is missing. A log that has every hash makes no request for it. | Once blank rows are refused. |
| Descriptors' signatures | For a backfill, for blank rows, and for a time beyond the newest checkpoint. | Their writing, with version 6. |
| The bucket's signatures, announcements and the anchor | To believe an absence, since a copy's bucket may lack shared history, and in audits. | With version 6: the table's row at the progress can be the anchor. |
| The comparison by receipts | For an archive of version 5 that has had no batch since. | With version 6. |

Version 7 still writes signatures and announcements. Stopping that would have added a branch on the version to each writer and reader, and deleted no line. What did go is the restore's comparison of lists of retained segments.

## Wrong guesses

- The first plan put the rows into the replicated state at sealing. The hash does not exist then.
- Judging each object seemed to make the checks of the bucket needless. But no hash shows that a copy lacks something which the log's own bucket has.
- A restore seemed safe once the kept positions were judged. It also reads the segment after its target, for a time and for changes of settings, and both came from the copy.

## Tests

`hashes_test.go` in `internal/execution/statemachine` and `internal/replica/archiver`. Each simulated run with an archive ends by comparing the table with the bucket, and
`TestRandomRunsThatUpgradeToATableOfHashes` upgraded from version 6 amid faults, for as long as a build could run that version.
`TestALogThatGoesOnFromVersion6TakesInTheHashesOfItsArchive` now has real processes fill in the hashes of an archive of 862f73da, without faults.

One run used three real replicas of 862f73da, with thinned history and a test copy. They were upgraded one by one under a light load and finalised, and then one was killed and one was rebuilt.
Old reads were right at each stage. With the copy's segments written over the log's, the rebuilt replica refused those positions and served the rest, and `restore`, `archive verify` and `archive repair` all named the copy's objects.
