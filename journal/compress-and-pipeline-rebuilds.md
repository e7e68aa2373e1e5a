# A rebuild compresses chunks on the wire, and hashes, writes and indexes them in parallel

**Status: partly superseded.** The last section is wrong on two counts:
[the disk was the cause, and the choice of donor does matter](prefer-donors-outside-the-quorum.md).

A rebuild was limited by its bytes on a 1 Gbit/s link, and by the receiver on a faster one. Donors now compress chunks that
shrink, and the receiver overlaps hashing, writing and indexing.

**Older words on this page,** and what they mean:

- to *pack* a chunk: to compress it
- to *settle* on a checkpoint: to pin it as the target
- the *throttle*: the rebuild's rate control

---

**The problem.** At 1 Gbit/s a rebuild takes as long as its link needs, so only fewer bytes can shorten it. With no cap it
took 22 s where the link would have allowed far less, because of the receiver. The changes are in `03f46ed`.

## What a record's bytes are

Of 58.6 bytes, 32 are the memo, 16 the id, about 9 the accounts and the amount, and the rest the tag, times and checksums. We built
segments of 300,000 transfers and compressed them in chunks of 256 KiB. Time-ordered ids came from clocks up to 20 ms apart.
Text memos were like `Invoice 2027-0381274 kolabest`, with one of five words and one of 3,000 names.

| Memos | Time-ordered ids | Bytes a record | S2 saves, at MB/s | Zstandard's fastest | Deflate's fastest |
|---|---|---|---|---|---|
| 32 random bytes, as in the lab | half | 58.6 | 0%, 1,100 | 1%, 300 | 0%, 170 |
| | all | 58.6 | 6%, 600 | 8%, 130 | 8%, 60 |
| None | half | 26.6 | 6%, 480 | 9%, 100 | 13%, 60 |
| | all | 26.6 | 14%, 420 | 20%, 100 | 23%, 60 |
| Text | none | 57.8 | 23%, 760 | 28%, 180 | 30%, 80 |
| | half | 57.8 | 26%, 480 | 34%, 150 | 34%, 80 |

**We kept S2, on the wire only.** It costs a donor about a third of a core at 1 Gbit/s; Zstandard would take a whole one from a replica
that commits wait for. A donor stops trying while chunks don't shrink. What is hashed and stored is unchanged, so releases need not agree
on the compressor's output. **It does nothing for the lab's load,** whose memos are random. By arithmetic, an encoding made for those
records could save about 8%, most of it the clocks in the ids; we did not build one.

On five separate machines, with the generator changed to write those text memos, 2 GB retained and the receiver held to 1 Gbit/s, the vote
came after 21.7, 19.9 and 21.9 s without packing, and then after 18.7, 15.8 and 16.2 s with it. Those runs were not alternated.

## With no cap

A trace showed the last chunk arriving at 14 s, and indexing going on for nine more. It was one job at a time, at about 170 ns of processor an id,
plus its waits for the disk. With that mended, chunks waited for the one lane that both hashed and wrote them.

Five separate machines of eight virtual cores, 4 GB, 120,000 transfers a second, in alternating order, unchecked:

| | Votes after |
|---|---|
| Before | 22.8, 21.8, 21.7 s |
| Up to four waiting segments are indexed at once | 15.6, 16.4 s |
| And one chunk is hashed while another is written | 13.4, 13.6, 16.1 s |

An earlier run of each, on busier hosts, took over 28, 20.4 and 19.2 s. Latency on these machines varied too much to say what the speed
costs clients: p99 was 33 to 139 ms before the wipe, and 34 to 96 during the rebuild. Nothing waits for the receiver's disk any longer; about three
seconds go on the throttle's search for the rate.

A copy that is twelve segments ahead of its indexing now slows. At 2 TB it would otherwise have settled on a checkpoint hours
early, and staged the log all that time.

## What the rise in p99 is made of

One run of `rebuild` on one machine, with a throwaway build that changed what it did every 2.5 s, at a fixed 110 MB/s. Each cell is the
median of five spells, and the range, in ms, for the primary's site.

| The wiped follower | p50 | p99 |
|---|---|---|
| Asks for nothing | 3.92 | 5.3 (5.3 to 6.0) |
| Fetches from its neighbour, and throws the chunks away | 4.06 | 5.9 (5.5 to 6.8) |
| Fetches from its neighbour, stores and indexes | 4.19 | 7.0 (5.9 to 9.7) |
| Likewise from the far site's replica, for which no commit waits | 4.16 | 6.7 (6.0 to 10.0) |
| Likewise from the primary's neighbour | 4.48 | 7.1 (6.4 to 7.8) |

So about half a millisecond is the sending, and about one is the receiver's own work on the machine that it shares with the voters. **The choice of donor
matters little,** which we had not expected. The follower's absence could not be measured: the steady spells before it were noisier than any of these.

We guessed that the receiver's part was the disk. But its pattern of writes and reads, replayed beside four syncing logs on a quiet machine, added only 0.15 ms
at p99, and preallocating, pacing or smaller pieces changed that by 0.15 at most. We had not found what it is; [later we did](prefer-donors-outside-the-quorum.md).
