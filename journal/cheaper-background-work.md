# Thinning and posting lists skim records, and lists are still made on every replica

**Status: current.**

## The problem

On each replica, posting lists cost about 380 ns for each transfer, and thinning 90 to 380. Reading the record's 58 bytes takes 14.

## What we did

`ledger.Skimmer` decodes a plain transfer into 56 bytes without pointers, and any other record in full. Thinning and lists both use it. Direct reads reuse their buffer, and take a segment's table from the page cache, which halves their number.
The sieve remembers the few seconds that have closed, and so uses no map for most dated ids. Lists code varints a word at a time, and sort 8 bytes for each posting and not 24. No stored byte changed.

These are `BenchmarkThinning`, on one processor, and `BenchmarkLists`, in ns for each record. Old and new alternated on a machine whose other cores were all busy, so read the ratios.

| | Before | After | Ratio of the medians |
|---|---|---|---|
| Thinning, dated ids | 148, 146, 99 | 44, 64, 54 | 0.37 |
| Thinning, random ids | 359, 361, 353 | 197, 222, 306 | 0.62 |
| Lists, skewed accounts | 456, 376, 450 | 369, 327, 329 | 0.73 |
| Lists, uniform accounts | 594, 495, 526 | 539, 427, 470 | 0.89 |

Three smaller changes were not timed by themselves.

- A checkpoint's delta was sorted in 8 MB of fresh memory, and that step took 31 to 174 ms in a traced run. It now uses ranks in a bitmap.
- `blob.Put` hashed its data twice.
- Listing an opened account searched the table of accounts, which took 0.25 cores while ten million were listed. The next ordinal is now tried first.

## A wrong guess

We expected lists to become three times as fast, because their profile looked like mispredicted branches. But the cost is spread evenly, and is mostly instructions. With uniform accounts it is now about:

| Stage | Share |
|---|---|
| Reading and decoding the records, twice | 30% |
| Sorting a leaf, and encoding it | 23% |
| Decoding the leaves, merging and encoding again | 25% |
| The audits, which decode each new page and check its digest | 22% |

The second reading and the audits are what keeps a flipped bit out of a list. Leaves that stayed unencoded would save about 30%, by arithmetic, and hold 44 MB more. Nothing local comes near the roofline.

## Not built

**Lists that one replica makes and the others copy** would cost about a quarter, by arithmetic. But the two lowest levels are 10 to 21 bytes for each transfer, beside about 60 for the log. On separate machines the links bind at about
1.1 million transfers a second, while the executor leaves cores idle. So copying would lower capacity there, and raise it only where five replicas share one machine's cores.

**History that is written once,** with segments that point into the log's files, would save 58 of about 320 bytes that a replica writes for each transfer at the reference load. But a segment's bytes are the same on every replica, and are
named by their hash, while a log's files differ between replicas and hold retries and no outcomes. Copies, repairs and the archive all rely on that name.

## A second attempt at the lists

The fast paths for steps of up to four bytes, one call for a transfer's two postings, and a prefetch in the leaf's writer took `BenchmarkLists`, with skewed accounts, from 269 to 237 ns, side by side on a busy machine. No stored byte changed.
A decoder for steps of one or two bytes alone gave 249. The profile is still flat, at about 650 instructions for each transfer:

| ns | Stage |
|---|---|
| 75 | Reading and skimming the records, twice, and the digest |
| 27 | The leaf's sort |
| 45 | Encoding the leaf, and its audit |
| 62 | The merge: decoding, the tournament, encoding, and the audit |

Leaves that stay unencoded would reach about 150, and a skimmer in assembly about 120, by that table. Neither was built: at three million transfers a second that is still 5% of a saturated machine, so lists would go on yielding at the peak, and the only gain would be a faster catch-up.
Only lists that are made once, or that are checked against a peer's in place of the second reading and the audits, can be much cheaper. Both need new messages.

## What binds now

Lists are the largest part of the background work, and a replica still puts them off while execution has a backlog. Thinning of random ids is spread over the accounts' cache misses, the digest of each body, and SHA-256 of the receipts.
