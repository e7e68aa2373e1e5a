# The checkers judge ids for ever, and expect the wait for a replaced disk

**Status: current.**

## The problem

Both checkers excused what cluster version 5 forbids. The outside checker never retried an id that was older than a third of the retention. The lab's checker allowed an expired id to run again, and a look-up to miss it.
And neither knew that a cold start now waits for a replaced disk. The new rules were written from the statements of the promises, before the server's side had landed.

## Ids

| Promise | The outside checker | The lab's checker |
|---|---|---|
| An id runs at most once | `id-twice`, with retries of any age | `exactlyOnce`, with its excuse deleted |
| Only an old UUIDv7 gets "unknown, expired", and then never runs | `expired` | `onlyOldIDsExpire` |
| No answer invites a second payment | `invites`, `late-retry` | `receiptsMatch` |
| A look-up never denies a payment | `denied` | `lookupsMatch` |

The lab's checker lost its matching of calls to reruns, which only the old excuse needed. Seven of its sound histories had an id that ran again. Three are now histories that must fail, and the rest were variants of those.

**The lab's UUIDv7s were misdated.** Their dates came from the operation's number, at a million a second. At 20,000 a second, one dated second lasted 50 s, which is longer than the hostile scenarios' history.
Expiry would have closed the second in which new payments were still being dated, and refused them. Now 1,024 ids share a date, as before, and the next date is a second later. So the ids keep their order, and the index sees the same load.
`ledgerlog bench` runs beside real clients, so its dates follow its rate. We rejected dates from the clock: the checker computes each id from its number alone.

## Old disks

**Where may a cold start wait?** Three ways to tell were considered.

| Option | Why, or why not |
|---|---|
| Never restore an image from before a wipe | It would take a fault out of every episode. |
| Excuse any wait that status explains | A server that names a sound disk would pass. |
| **Number each slot's disks** | A wait is excused only if the checker itself put back a replaced disk, and status names that slot. The documented step must then end it. |

Within one episode the checker cannot know whether a wiped disk got its seat before the old image came back. There it allows the wait and does not demand it. `old-snapshot` and `replaced-answers` settle in between, and demand it.

**The limit** is played from both sides. `replaced-answers` has one snapshot and two replaced machines, and must lose nothing. `copy-meets` has three snapshots and two blank disks, or five snapshots, and those must go on, as after a power cut.
The copy's payment has a memo that can be found in a file, so "loses no byte" is checked on the disks and not on a replica's word.

## What went wrong on the way

- The new reader of pages called an empty page at the end of an idle log short. `empty-page` judges those.
- `late-retries` first shrank a disk to less than it held, which the kernel refuses.
