# The loop never visits all segments, and small segments are copied in groups

**Status: current.** Built in 64a8c24 and 5663718.

## The problem

Everything had been measured with a few hundred segments at most, and 2 TB has 32,000. An independent review ran three replicas with that many. Each checkpoint
stopped the loop 48 times, for 16 ms each, because `Store.State` looked for damage in every segment whenever any blob came or went.

## What was changed

| Work on the loop, or in execution | Before | Now |
|---|---|---|
| The list of damaged files | asked the blob store about every segment | visits only the marked blobs, and finds their segments in a map that is made off the loop |
| The next gap in the id index | visited every segment, at every call | a binary search |
| The horizon of a write | visited every segment that was due to expire | a binary search over running totals |
| Expiry | copied the list of segments | shortens the list |
| A copy's download queue | was made again from all segments, at each new checkpoint | a window of a few hundred, over a list that is made off the loop |

`BenchmarkQueriesOfTheLoop` asks the first three just after a blob has been made. With 32,000 segments that took 16.9 ms. It now takes under 30 µs, as it does with 32, and
most of that is the making of the blob.

We first thought of keeping a list of damaged segments up to date by events. But a blob can be lost before it joins history, during an install, and that event
would have been dropped. So the list is still computed from the state. The cost is one invariant: a retained segment that is missing must be marked. Two mutants guard it.

Writing a manifest and collecting garbage still visit every segment, once for each checkpoint, on the flush lane.

A related stop was in the flush lane. To keep simulations repeatable, 7923d21 had moved the check of the whole table of accounts into one step, of about 65 ms.
Now only a table of up to 65,536 accounts is checked in one step.

## Copying small segments

The lab's [scale model](../scenarios/README.md#the-scale-model) has 32,000 segments in 2 GB. Each cost two requests, two syncs in turn, a run of the index, and a walk over all the others.
Now a blob of one chunk takes one request, and is stored by group commit. Adjacent small segments are indexed as one.

These are single runs, with 1 GB of history and 2,000 transfers a second. The machine had two to three times as much work as cores, so only the ratios mean anything.

| | Until the replica votes |
|---|---|
| 34,721 segments, before | 40% was copied after 118 s |
| 34,721 segments, now | 47 s |
| 16 segments | 16 s |

A checked run of `rebuild-2tb-model` at an eighth of its size, on a still busier machine, took 24 s against 4 with few segments.

So a small segment still costs more than its bytes. In the receiver's profile, a quarter of the time goes to creating and syncing files, and nearly as much to reading them back for the index.
Packing small segments into shared files would remove that. We did not, because real segments are two thousand times as large.

## The slow restart

In `promises/rot-in-the-dark` with three replicas, a restarted replica had taken 50 and 60 s to vote. The guess was that the records of small segments were read one at a time.
Two more runs did not show the delay. It did appear when the restarted replica's disk was made slower.

The guess was nearly right, and acting on it changed nothing: 11.3 s before, and 12.4 s with the records read in parallel. Stack samples then showed that the search was waiting for the *index*. A run
of under 16,384 ids was read one block at a time, and that scenario's segments make runs of 4,400. Both thresholds existed only to spare tiny tests the goroutines.

With the index's threshold at 512 ids, on a disk ten times as slow, the replica voted after 4.3 and 12.4 s. Before, it did not catch up in either of two runs until its disk was healed, after 25 s.
