# Account ordinals in the log, and lazy compaction, cut write amplification

**Status: partly superseded.** For random ids, lazy compaction was a loss, and [shared Bloom filters](shared-bloom-filters.md)
replaced it. A replica now [uses only ordinals that a peer has confirmed](confirmed-checkpoints.md#the-checksums), and one that
diverges [rolls back](confirmed-checkpoints.md) and does not stop. [The progress monitor](progress-monitor.md) replaced the handover
of a primary that cannot execute.

With a long history, compactions of the id index used nearly all the disk's spare bandwidth. The log now names accounts by
ordinal, the index compacts only when searches need it, and the log writes no zeros ahead of large writes.

**Older words on this page,** and what they mean:

- a filter's *false alarm*: a false positive
- a *merge*: a compaction
- a *preview*: a prefetch
- to *probe* or *ask* a run: to check its filters

`tolerableBurden` is now `targetReadAmp`.

## The problem

`peak-20g` had missed twice, on busy hosts, and had never been profiled. On a calm one (a6f1e81, 30 s, *unchecked*) it held its
800,000 a second, but at a p99 of 45.8 ms against a limit of 50. No lane was short of processor. The kernel's counters for the one
disk, every two seconds, showed three states:

| | Written, MB/s | Read, MB/s | A write takes, ms |
|---|---|---|---|
| The first seven seconds: zeros are written ahead of the log | 910 to 940 | 110 | 0.4 to 0.5 |
| Then | 690 to 750 | 110 | 0.3 to 0.4 |
| From the 24th run of the index on: merges | 750 to 890 | 250 to 340 | 1.0 to 2.0 |

So a long history cost nothing until it was merged, and then the merges took nearly all that the disk had left. Look-ups and old retries
made 12,000 reads a second throughout, and the scrubber 40 MB/s. Neither changed when the latency did, and we left both.

## What was done

| Bytes for each time-ordered transfer, by arithmetic | Before | After |
|---|---|---|
| The log | 84, and as many zeros at first | 58 |
| The segment | 58 | 58 |
| The index's first write | 13 | 13 |
| Merges, while any is under way: written | up to 115 | from about 26; none below some 320 segments |
| Balances | 4 | 4 |

**Ordinals in the log** (c25ac96). Segments already named accounts by ordinal. Now the replica that takes a transfer does so before it
forwards it, so links and logs carry 26 bytes less, and the other replicas skip the accounts' hash table. The lab flatters this by about
three bytes, because its hot accounts are its oldest. A checkpoint and a bookmark still count a transfer at about its full length, so a
restart has no more to do.

The catch is a replica that lags: it can meet an ordinal in the same group of entries as the account's opening, or preview it before.
The group is cut there, and such a preview may not judge a retry. Each has a test that fails without it. The price is that the log can no
longer be read without the accounts, and that a fault in one replica's table of accounts would be executed by all, where before it would
have made that one diverge and stop.

We thought of compressing each write to the log instead. By estimate that saves 20 bytes in a batch of 700 and little in a batch of 30,
costs every replica time before it acknowledges, and does nothing for the links. It was not built.

**Merges by need** (1b8708c). A merge spends the disk to save probes of memory, and the old rule merged whenever it could. Now it
counts the runs that the average new id would ask, going by the newest run: every run for a random id, one or two for a time-ordered
one. Below 12 nothing is merged. Above, merges take a fifth of the pacer's allowance, and more as the count rises. A run that nobody asks
counts as 1/32, which bounds open files. Where filters don't fit, a probe is often a read, and merges are as eager as before.

More runs mean more false alarms, and a random read costs this disk about as much as 20 KB in sequence, which would have eaten the gain. So
small runs of random ids have a sixth filter. The scale model, with half the ids random:

| Ids, memory | Written an id: before | after | Runs asked: before | after | Reads an id: before | after |
|---|---|---|---|---|---|---|
| 220 million, 1.5 GiB | 58 | 32 | 4.3 | 11.9 | 0.0002 | 0.0002 |
| 15 billion, 16 GiB | 99 | 102 | 9.7 | 9.7 | 0.15 | 0.13 |
| 15 billion, 32 GiB | 99 | 105 | 9.7 | 10.1 | 0.005 | 0.009 |

So the largest histories gain nothing, and lose a little. An index that is reopened with far
less memory than it had also starts with more runs: 8.0 reads an id in one test, whose limit is 6, until arriving ids have paid for merges.

**No zeros under large writes** (788f4d9). They save each write about 0.1 ms and double its bytes. Above an average of 32 KiB a write the log
appends until it has files to reuse.

## Where it stands

One run each, on a 32-core machine whose other users kept up to ten cores busy. `peak-20g` (3475e23) held 800,000 a second at a p99 of
23.9 ms, and `peak-random-20g` (05675f1) 400,000 at 17.3. Both ran at full length, and kept every promise.

| `capacity` at 05675f1, *unchecked*: the best rate at any latency; peak memory | The accounts alone | 4 GB | 20 GB |
|---|---|---|---|
| Time-ordered ids | 1,380,000; 1.51 GB | 1,334,000; 1.61 GB | 1,396,000; 2.54 GB |
| The same at 3475e23, best rung | 1,382,000; 1.57 GB | 1,570,000; 1.68 GB | 1,140,000; 2.44 GB |
| Random ids | 1,325,000; 1.63 GB | 1,125,000; 1.71 GB | **691,000**; 2.47 GB |

**With random ids, 20 GB leaves only 52% of the capacity.** In that climb the disk's calls slowed to between 3 and 8 ms at under 600 MB/s, and
we don't know why. But probing filters also took 22% of a follower's processor at 400,000 a second, or 1.3 µs a transfer, and lazy merges
must have added to that. The old policy was not run beside it, so for this load the change may be a loss. Worth trying: a lower
`tolerableBurden` once the first filters outgrow the caches, and huge pages for small filters.

## A slow disk and the needless hand-over

A primary that has executed nothing for 0.8 s hands over to a follower that has got past the same entries. But a follower can get past
them on the last of its memory, and stick a moment later. It must now also have written out what it executed, unless four seconds have
passed (b689e25). The script `all-stuck` shows the old hand-over, and that it has gone.

A test also showed that execution stood still for the whole of a checkpoint once its backlog was full, since no segment is written
meanwhile. Each part now lends the backlog a little room (509cce0).

**Neither could be shown in the lab.** `slow-disks` makes every call on every disk 30 times slower for 45 s. The old code did not hand
over there, nor in 25 s at 20 times. One run each, *unchecked*; the new code has another change of admission too:

| | Transfers a second | p99, ms | Longest gap, ms | Changes of view |
|---|---|---|---|---|
| a6f1e81 | 239,000 | 791 | 256 | 0 |
| 05675f1 | 274,000 | 1,106 | 300 | 0 |

The lab slows each call by itself, so the log is probably the limit there, and the backlog never fills. That these two faults caused the
hand-overs on busy hosts is an inference. Another kind remains: in one climb past capacity the shared disk stalled, a write to the primary's log
took over 0.4 s while the others committed, and it stepped down, only to be elected again. It cannot tell that from a disk that is dying.

## What we got wrong

**"A gentle merge harms nobody."** With 15 billion ids and 37,000 MiB, four slow merges were open at once, their filters took 82% of the memory,
and reads went from 0.003 an id to 0.14. Merges now hurry in proportion to the memory that they hold (3475e23), and large ones go one at
a time (05675f1): 0.005.

**"One run too many sets off one merge."** It set off eight, since the count falls only when one ends. `peak-20g` then wrote 730 MB/s and read 250.
What merges under way will remove is now counted first (05675f1).
