# A snapshot counts only if a restore to it would succeed

**Status: current.**

## The problem

A snapshot takes over most of its blobs from earlier batches. The archiver only looked whether those existed.
On five real replicas, one flipped bit in a file of kept receipts let `backup` exit with 0 while `restore` failed, and after a pruning no snapshot could be restored.
The archiver also had its own idea of what a restore needs, which left out the origins and the newest snapshots of other logs in the bucket.

## The decision

The rule is in the cluster, so it covers the API and the hourly snapshots too. It changes no replicated state, and so holds at version 6.

1. The verifier runs `restore.NewPlan` on the finished snapshot, and takes the list of blobs from `restore.SnapshotBlobs`.
2. Each old blob has a turn once in each `scrub_period`, at a phase that its hash decides. So the scrubber's whole memory is one cursor, which needs no care when segments come and go.
3. The verifier records each new blob's *stamp*, which is its size with its ETag and time, or with its inode's time of change. Before a snapshot, a blob with another stamp, or with none, is read again.
4. The cursor and the stamps are two objects in the bucket. An old or lost version of either only causes more reading. A repair voids both.

## Options

These were weighed on paper, for 2 TB of retained history in 32,000 segments, at 90 MB/s a stream. Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a backup reads | What is new, changed or due. The audits read 23 MB/s. | Everything: 1.5 hours on four streams, for every snapshot. |
| How a change is seen | A stamp for each blob: 22 bytes, or 700 KB in all | A time of modification later than the previous snapshot's: it needs no record, but a copy of the bucket has new times in any order, and each hour's new segments would be read a third time, all at once. |
| Where the scrubber's memory is | In the bucket | In the replica: after an election or a restart, a backup would read everything. In the log: version 6 is frozen. |
| An object that cannot be read | It stops snapshots, but neither new history nor revocations | Replacing it: an outage of large reads would rewrite a sound segment every three seconds, into a bucket that keeps versions. |
| The accounts | Read back for every snapshot, as before | Stamps for them too: fewer bytes on a ledger of idle accounts, but decay that a backup finds today would wait for its turn. |
| What a repair checks last | Every object, as `archive verify` does, without the execution | Only descriptors and listings: it would pass an expired segment with a flipped bit. |

## What went wrong on the way

- The plan of a restore read the log's *oldest* snapshot, to order revocations among logs, even when there was only one log. One unreadable old manifest would have stopped every backup. The plan now skips that step for one log.
- A snapshot whose plan fails is already in the bucket. If another log's origin is damaged, no new snapshot helps, and each checkpoint would add a copy of the state. So an uploader that finds such a snapshot plans first.
- The cursor was first meant to go by each worker's age of the log. An idle log's age differs between replicas, and goes back at an election. The primary now sends its own, and the cursor stores an offset.
- A snapshot cannot wait until the cursor has reached the present, because a short period would starve it. It waits for a pass that began after the request.

## What is left open

- Decay that no listing shows can go unnoticed for one period.
- Comparing the stamps takes a request for each 1,000 blobs ever archived, and the plan lists every descriptor. Neither was measured at scale.
- The first snapshot after an upgrade, or after the bucket is copied, waits until all retained history has been read.
