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
- The upgrade waited to see a payment retained that the earlier build had already expired, and it sent `accepts_expired` in JSON, which that build refuses.
- With a standby, `replaced-answers` could end early and test nothing, because the standby took the wiped member's place. The two episodes now remove the standbys first.

## Runs

Each ran on two cores, at load averages of 50 to 140 on 32 processors. The builds were those of the hour, so all of this must be run again on the last one.

| Server | Run | Time | Result |
|---|---|---|---|
| 21020fdc, as a control | `late-retries`, seed 6 | over 5 min | Fails, as it must: `id-twice` 6,973 times, `denied` 1,573, `invites` 882. |
| With the wait, before generations | Four episodes on old disks, seed 4 | 79 s | `both-serve`, as it must. Also the false `short-page` above. |
| The same, before the answers on ids | Seven episodes with power cuts, seed 9 | 159 s | `denied` and `expired`, as it must. Four waits, each ended by the operator's step. |
| aeb99ce2 | The upgrade, `late-retries` and `late-copies`, seed 2 | 444 s | **`invites`: a bug of the server.** After the upgrade, a rebuilt replica refused a retry as `STALE` on a stream that was opened before its seat. b1016f9d fixed it. Also the false wait above. |
| 59be7374 | `-every -seed 6`: 68 episodes, 205,564 writes | 846 s | Only `both-serve`, since that build has no generations. |
| 8e83612d | `late-retries`, seed 7: 3,336 late retries, 688 kept receipts | 128 s | Passed. |
| d0dc29c1 | The episodes on old disks, seeds 4 and 3 | 86 s, 60 s | Passed, `both-serve` included. |
| d0dc29c1 | The upgrade from 21020fdc with retention, then `old-snapshot`, seed 4 | 148 s | Passed. |
| d0dc29c1 | Drills of up to 17 s, with 12 s of history, on five members | 100 s | Passed. Porcupine left 16 of 696 histories undecided, all of them long. |

The promise check's planted `horizon-is-ignored` can break nothing in version 5. `expiry-frees-ids` takes its place, in the same scenario, with a server that drops kept receipts. Its one run was caught.
