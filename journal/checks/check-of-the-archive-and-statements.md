# A check of the archive, statements and restore

**Status: current.**

An independent check recorded what clients sent and got from seven real replicas on two cores, through the Go client, gRPC and JSON. History lasted 3 s.
Replicas were killed, paused, cut off, wiped and swapped. The archive, a directory or SeaweedFS, had outages, lost answers, damaged and missing objects, skips and prunings.
Each run then destroyed every replica under load, restored to a random position or time, and went on. Two runs began with a rolling upgrade from 21020fdc, without retention.

No write was lost or ran twice in 17 runs, with 1.3 million receipts, 364 kills, 196 wipes and 14 restores.

| Promise | Checked on | Result |
|---|---|---|
| An id that "never ran" is in no log, and an expired id never runs. | 3,433 and 11,125 answers | Kept. But [the advice for a forgotten id paid twice](../bugs/archive-advice-pays-a-forgotten-id-twice.md). |
| A statement or past balance equals a replay of the log, and is never silently short. | 5,512 and 3,174 answers | Broken [after a pruning](../bugs/archive-pruned-time-gives-a-later-balance.md), and [by a lost descriptor](../bugs/archive-lost-descriptor-shortens-a-statement.md). |
| With a whole archive, no old read is `EXPIRED`. | Those, and 3,006 pages | Broken [just after a restore](../bugs/archive-restored-log-calls-its-past-expired.md). |
| Old reads resume with the bucket. | Every replica, after each run | Broken [by a cached damaged object](../bugs/archive-cache-keeps-a-damaged-descriptor.md). The recorder kept no error's text, so that cause is inferred from a unit test. |
| A restore keeps every receipt up to its target, and exports what it undoes. | 14 restores | Kept |
| Every replica has the right balances. | Up to 600,000 accounts | Kept |
| No credential reaches status, a log or a data directory. | Wrong keys and a rotation | Kept |

All five bugs are fixed. So are these, found by following the manual: a memo such as `a;=1+1` could be a formula in a spreadsheet, `restore --export` overwrote any file, and nothing warned that `archive skip` ends all earlier statements.

## Not settled

- **The last run on SeaweedFS failed,** and was [traced later](untraced-failures-of-the-archive.md). With a sound bucket, under load, a `ReadLog` that began about 6,000 records back did not reach the end in 30 s. Two earlier runs had passed, in one of which that step took 11 s.
  The guess is that old reads on two starved cores were slower than the log grew. So no whole set of six runs has passed on one commit.
- `archive verify` and `archive prune` do not follow a restored log to its predecessor, although old reads do. The manual now says so.
- After a restore of 600,000 accounts, `init` may report an unknown outcome although it succeeds.
- With a `%` in the prefix, `set archive` succeeded, but every upload to SeaweedFS failed. Status said so. The cause is not known. A later attempt could not repeat that, with nine odd prefixes, which `TestSeaweedFS` keeps, or with a whole cluster on one.

Three failures were the recorder's own: it used a new SeaweedFS too soon, started the wrong replica on a restored directory, and took that unknown outcome for a failure.

## Ids that ran twice at 21020fdc

Today's lab reports ids that run twice on servers of 21020fdc. The Go client is not the cause. The lab retries expired ids on purpose, which that release runs again, and since e908fd5d its checker does not excuse that.
With those retries off, `late-copies` and `frozen-sites` run no id twice. The lab of 21020fdc, built on today's client, passes both of them and `late-copies-at-each-replica`, with 638,000 writes in all.

## Not covered

Amazon S3, NFS, a real spreadsheet, disks that fill during an outage, `retain_ids`, posting lists above level 0, alerts and speed. Rebuilds ran beside the faulty archive, but nobody measured what they took from it.
