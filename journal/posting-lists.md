# Statements come from posting lists over fixed ranges of positions

**Status: current.** A range is now [read only once, and a rebuilt replica downloads its lists](where-the-bytes-go.md).

## The problem

A statement was a filtered scan of the log, at 45 to 60 ns a record, and had balances only at the latest four cuts. At that pace, 2 TB takes half an hour.

## The options

A prototype indexed 37 million transfers among ten million accounts. Figures are for each transfer, from one run on a busy machine. "Skewed" is Zipf 1.1.

| Index | Skewed | Uniform | On the commit path |
|---|---|---|---|
| Back-pointers and balances in each record | 10.9 B, 200 ns | 12.2 B, 245 ns | yes |
| A list of blocks for each segment | 3.8 B, 41 ns | 12.5 B, 58 ns | no |
| One such list for 32 segments | 3.1 B, 63 ns | 7.0 B, 87 ns | no |
| Pebble, untuned | 24 B, 5,600 ns | 29 B, 9,300 ns | no |
| **What we built,** through level 1 (`BenchmarkLists`, two million accounts) | 5.0 B, 180 ns | 10.4 B, 220 ns | no |

The last row includes reading the segments, one merge, and writing the file. A later run on a busier machine gave 280 ns for the skewed case.

## What differs from the prototype

- **Fixed ranges of positions, not segments.** A reader would have scanned the open segment, which is up to 1.2 million records and alone takes 50 ms. A quiet log's tiny segments need no tiny lists. Every replica gives a list the same name.
- **A range without a list is scanned.** So a rebuild, an upgrade, damage and a full disk need no rule of their own.
- **Exact positions, not blocks.** A page can be planned before any record is read, and each record checks the list.
- **Balances are found backwards from a linearizable read.** That needs no checkpoint and no expired record, and makes the statement current. The price is that a gap in the archive ends every statement that starts before the gap, and that an old statement searches one list for every two billion records since.
- **A list's name has a hash of its last record's id and time.** Lists that a salvage or a fork leaves behind then fail by themselves.
- **The archive's lists are made separately,** by one follower. A replica's own lists stop merging at a quarter of its retention.
- **Ids are indexed by date, not by hash.** Only a UUIDv7 can lose its receipt. Descriptors also name the seconds of their ids, but "never ran" would need all of them: 268,000 a month.
- **The Go client asks the archive on a second connection.** The first plan completed every look-up in the server. But the client takes a slow look-up for a stalled replica, so a slow bucket would have moved its writes.

## Figures

`BenchmarkFirstPage`, at about 2f3618a6: three replicas and 60,000 transfers a second on 16 cores of a busy machine. History was 20 GB: 166 million records with memos of 100 bytes, among ten million accounts. Its lists took 845 MB. One run, of 30 accounts for each interface.

| First 1,000 lines, ms: median (worst) | Go client | gRPC | JSON |
|---|---|---|---|
| Cached | 33 (74) | 33 (40) | 57 (78) |
| From the disk | 71 (102) | 70 (79) | 103 (120) |

**That misses the target of 50 ms from the disk, and in JSON.** Each of about sixty lists made two waits for the disk in a row, and 0dc8963d overlaps those. Its gain has not been measured.
A cached page takes 8 ms in the server before it is encoded, mostly in five system calls for each record.

The records' reads now overlap 64 deep, and not 16. On a busy disk, with the page cache dropped before each of 15 alternate reads, the median page of 1,000 lines took
40 ms at a depth of 16 (26 to 51), 23 ms at 64 (20 to 30), and 17 ms at 256 (16 to 23). That is without a server, and with one list. 256 would put four times as many reads ahead of a sync of the log.
The table above has not been measured again, and nothing was done about JSON.

**The lists cost about 4% of capacity, until they [yielded to execution](lists-yield-to-execution.md).** In earlier runs with and without them at 120,000 transfers a second, other work drove p99 to between 84 and 285 ms in both. The busiest replica used 0.83, 0.86 and 0.88 cores without lists, and 0.88 and 0.90 with them.

## What went wrong

- A statement with no start and an archived end time was refused as reversed. The property test missed that, because it gave every step the archive, while a server first tries without. The outside checker and the simulator both found it.
- The simulator found an older bug: a flipped bit in an account's id reached readers of the log through a transaction's legs.
- A bit that flipped before a page had its checksum gave a list that looked intact. Now each list has an additive digest of its postings, and each sealed page is decoded and checked against it. Making every list twice would have doubled the reads too. The audit adds about a third: in three alternate runs on a busy machine, a uniform transfer took 485, 531 and 565 ns with it, and 379, 389 and 414 ns without.
- That audit began too late: a bit that flipped in a record just after it was decoded gave a wrong past balance for as long as the list lived. A range is now read and decoded twice, and the two digests must agree. Decoding one buffer twice would miss a flip in that buffer, and checking that each record's changes add up to zero would miss a wrong amount or account.
- The archive got a list's parts before the audit had ended, so a second builder with a flipped bit overwrote a sound part. Now the merge runs twice, and the second run stores only parts whose hashes the audited first run had. Holding the list until its audit would take up to 20 GB, and a name for each attempt would leave readers to choose among lists.
- The mutant in which a gap proves that an id never ran survived, until its test looked up the ids inside the gap.

## Left open

- A damaged list in the archive is made again only if a merge meets it. Readers fall back on narrower lists, or scan.
- The archive keeps every level, so its lists take about three times the space of a replica's.
- Lists are not scrubbed.
