# Kinds, postings, tables, stages and the replica's parts each get a seam

**Status: current.**

## The problem

A review of 21020fdc found the layers sound, but the next features hard to add side by side.

- A new kind of operation touched about 18 files, and the compiler found none of them: four functions treated whatever was not an opening as a transfer.
- A record's outcome had three bits, and one outcome had already overflowed into a flag. Buffers were sized by the largest record, 1,095 bytes.
- Effects assumed two accounts. A checkpoint was one table whose rows never went away.
- One function decided, appended, indexed, sealed, expired and checkpointed.
- Sixteen types of package `replica` embedded one struct, so its 47 files were one object.

## What we did, and what we did not

| Seam | Decision | Rejected, and why |
|---|---|---|
| Kinds | One file for each kind. `kinds.go` has every dispatch, as switches that lint keeps exhaustive. | A table of functions. An `Op` that is passed to a function value escapes to the heap, which would cost the client an allocation for each operation. This was reasoned, not measured. |
| Records | An envelope (outcome, length, operation) for every record that the old forms cannot express. The form depends on the record alone, so the encoder needs no version. | An envelope for every long record from version 5 on. It adds three bytes to declined transfers, and makes the replay of a bookmark depend on a version. |
| Ids of unknown kinds | Indexing still refuses a record that it cannot decode. | Reading only an envelope's id. An existing test demands the refusal, and nothing yet gains from the shortcut. |
| Large records | A builder is told each record's bound. A scan starts with a window of 36 KiB, and widens it when a block does not fit. | Sizing the window for the largest block, which is now 2 MiB. |
| Postings | `Decide` fills a reusable list. One function checks funds for any list, and `Apply` knows no kind. | |
| Tables | A manifest lists named tables. The two columns became two tables, one of them append-only. | Dirty bits for parts. At 500 million accounts one checkpoint's transfers touch 74% to 100% of all pages, so only deltas of single accounts can help. Skipping clean parts would also stop checkpoints from comparing idle balances. Deltas can be one more table. |
| Stages | Decode, deduplicate, decide, append and schedule, each with named inputs and outputs. They still run on one goroutine. | |
| Feed | `Manifest.SealedFrom`, a `Source` of blobs, and `Retention.KeepFrom`. Nothing sets `KeepFrom` yet but its test. | Putting the id index behind the feed. It must be current within a segment, which a feed of sealed segments is not. |
| Replica | Packages `sequencer`, `executor`, `upkeep` and `integrity`. Each sees the loop through an interface, and names the methods of the protocol and the store that it uses. | Six small types still embed `shared`: flow control, progress, reads, the label, the watermark and the check of the log's id. |

## How we know that behaviour is unchanged

The digests of simulator seeds 1 to 100 were equal before and after each of the two steps that split `replica`. `TestFormatIsStable` pins the manifests of
versions 1, 3 and 4, and so their segments and state hashes. Version 5 hashes an entry's records after its receipts, and no longer between them.

## What went wrong

**The first form of the ledger's seams cost 5% to 8%.** `BenchmarkApply/batch=4000`, serial stage, mean of both kinds of id, in ns, alternating runs on an otherwise idle machine:

| | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| 95b1fc74 | 486 | 552 | 537 | |
| ea14ec95, the first form | 512 | 581 | 584 | |
| 21020fdc | 710 | 580 | 565 | 521 |
| 43d3c706 | 877 | 600 | 497 | 509 |

Compare only within a pair of rows. We had sent the loop that warms accounts through the dispatch on kinds. That loop exists to overlap cache misses, and
a longer body lets fewer loads be in flight. 43d3c706 has a direct path for resolved transfers again, and is within the noise of 21020fdc, although it also hashes every record.
We did not time that one change by itself.

**Two tables doubled the steps of a checkpoint.** Each shared part of the attributes took a turn on the flush lane, and did nothing in it. The script `stalest-disk` showed the
changed timing: it reads at a replica in the moment between becoming ready and learning that it lacks an entry, and was refused. A step now goes on past shared parts. The script is unchanged,
and still depends on that moment.
