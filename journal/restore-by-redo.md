# A restore redoes records, and begins a new log

**Status: current.** Only its choice of settings has been replaced, by [a timeline](restore-to-a-point.md).

## The problem

An operator's mistake is at one position, and snapshots are an hour apart. The archive holds segments, and not the log's entries.

## The decision

Download the snapshot before the position, and redo the later records on its accounts, as a restart does up to a bookmark. Whole segments are adopted as they are.
Only the last is cut and written again. Then begin a new log, [as a salvage does](salvage-begins-a-new-log.md).

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a restore may end | At any position, but not between a resolve and the record that ends its hold | At the end of an entry, as first planned. An entry holds thousands of other clients' payments, which would be undone without need. |
| Which settings | The snapshot's, but the newest snapshot's revocations, members, addresses and archive | All the newest would keep a mistaken retention. All the old would let a revoked certificate back in. |
| A cut after the snapshot | Made again from the accounts, with its digest | A snapshot at every cut, which a client may ask for every second. |
| Before the first snapshot | Redo from the empty log, if the archive begins at position 1 | Refusing would leave out all that was written before `set archive`. |
| Counting undone payments | A count in each descriptor | A scan would read 600 GB for each day that is undone, only to print a plan. |
| The id index | Begun during the download, under the new log's id | Leaving it to the first start, as a salvage does, reads all history a second time. |

## Speed

The aim was half the disk's speed, and it is missed. At 21143159, on 32 cores, three restores of 4.6 GiB with ten million accounts and six million redone records took 13.4, 12.7 and 12.1 s.
The disk wrote 2.3 to 2.8 GB/s, so that is 16%. The download was over after about 4 s. The other 8 s went on compacting the id index, and on the new log's checkpoints.

A restore now ends without that compaction, which the founder does while the others copy. That was timed only on a starved machine, with 1.4 GiB: 7.5 and 6.4 s before, and 6.6 s after, which shows no gain at that size.
`init` then took 27 and 40 s, since four replicas copy from one. So `init` is most of the time to recover.

A profile gave 5 processor-seconds a gigabyte: 39% indexing, 24% download and hashing, and 17% redo. The redo is sequential, at 190 ns a record, so a full hour at the reference load adds 80 s.

A step of the index takes up to eight million ids, and a restore waited for the step that it had begun last. Now no step begins once only the last sixteen segments are left.
That moves work to the founder, and removes none. With 172 MB on two cores of a busy machine, `BenchmarkArchive` went from 111, 74 and 121 MB/s to 217, 206 and 255 MB/s, in alternate runs.
At that size nothing is indexed any more, so a large restore gains far less: at most one step. Neither a large restore nor `init` has been timed since.

Not indexing at all was rejected: a restore from a slow bucket has idle processors, and the founder would then index while it serves four copies.
Three stages are still serial: the accounts are downloaded and loaded before any segment, the redo is one stream, and two checkpoints come last.

## What went wrong on the way

The first restore across a cut never ended. The redo had hashed the cut, and sealing the last segment staged that cut's hashing again, from a position before the segment.
Only the test that drives the commands found it, because it had both a cut in an adopted segment and a target inside a later one.
