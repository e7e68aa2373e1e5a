# No answer about an expired id invites a second payment, and horizons end with version 4

**Status: current.**

In cluster version 5, [expiry frees no id](../docs/guarantees.md#exactly-once). That rule alone is not enough: a caller who is told "declined", "refused" or "absent" about a payment
that was made pays again with a *new* id. This page is about everything between the rule and the user.

## How we knew

An independent check made 27 payments on five processes, with every kind of id and client. It let history expire, and sent or looked up each one again.

| Build | Paid twice | Answers that invite a second payment |
|---|---|---|
| 21020fdc | 23 | 4 |
| A prototype of the rule | 0 | 3 |
| aeb99ce2 | 0 | 0 |

`TestNoAnswerInvitesASecondPaymentAfterExpiry` is a test of the same kind.

## How "id expired" travels

| Option | Result |
|---|---|
| As a new outcome | Every existing caller takes an outcome other than "applied" for a decline. It is now only for a batch that sets `accepts_expired`. |
| As `STALE` | The prototype did this. The old command printed "refused, not committed" for a transfer that had paid. |
| **As `OUTCOME_UNKNOWN`, with a flag** | An old caller retries in vain, which is safe. A new one stops. Chosen. |
| As a new exit code | A script that knows only 3 would take it for a failure. The code stays 3, and the words and `--json` differ. |

The Go client returns a batch's receipts *and* an error. A program that checks the error first is safe, and one that knows `ErrIDExpired` loses no receipt.

A write whose `after` is too old is in the same position: it will never run, but an earlier attempt may have. Over gRPC it stays `STALE`, which existing callers of `after` handle, and gains the flag.
The Go client reports it as unknown and never as `ErrRefused`, because the earlier attempt may have been another process's. Calls share a batch only if their `After` is equal.
A shared minimum would have batched better, but one caller's old or false value would have refused its neighbours.

**What we could not mend.** The old Go client cannot decode a record without its operation, and making one up would be a wrong answer. So its look-up fails as `EXPIRED`, as do the look-ups in the same batch.
It begins the error of every read with "refused, not committed". It exits with 1, and not with the 2 of "absent".
In an independent check, one caller who looked up a kept id ten times a second failed 107 look-ups of others. A failure that the old client retries would fail the same calls later, with the same words, and move it from replica to replica.

The same check opened an account with the id of an expired transfer, after which a look-up showed only the opening. Refusing such openings, or their look-ups, would hit every account that is named by an old UUIDv7, so the guarantees state the exception.

## The end of horizons

| Option | Result |
|---|---|
| Delete horizons, the breaker and the standing age clock | The prototype deleted 949 lines. An unfinalised cluster then ran a late copy again (seed 763). |
| The same, and refuse writes until the upgrade is finalised | Safe, but a rolling upgrade stops all payments. |
| Keep them in version 4, and ignore horizons in version 5 | A copy that is sent before the upgrade can arrive after it, when nothing is left of its id. That is less safe than 21020fdc. |
| **Keep them in version 4, and let the horizon stand still in version 5** | Chosen. |

The last horizon is the first position whose id is kept. It never moves, so nothing is renewed or refused, and old clients, which name a horizon in every write, need no change.
The log stores its age at the upgrade, so a restarted replica can vouch for that horizon to a call that began before the restart.
What stays in the core is one rule, which `after` needs: a write may name a position, and runs only while every id from there on is remembered. The rest is in files named `*_v4.go`.

**The upgrade, on real processes.** Five replicas with `retain_age` of 4 s went from 21020fdc to this build one at a time, and were finalised. One was then wiped.
An old and a new Go client made 2.1 million transfers, about 23,000 a second, on four cores of a busy machine. No new write failed, the slowest took 75 ms, and the balances matched the count of ids.
All 641 retries of expired ids got their receipt or an unknown outcome. A JSON client lost two connections to stopped replicas, and saw no refusal.
That run had the prototype's store, stopped each replica with SIGTERM, and took the primary last. A second, at 43d3c706, used SIGKILL and took the primary first:
2.2 million transfers, no failure, 99 ms at worst, and 683 late retries with the same result. There `upgrade finalize` asked for confirmation, which only the new command can give.

## The cost in disk

The outlook already forecast history. Kept receipts start to grow where history stops, so they have a forecast of their own, for the disk and for the id index's memory.
Its warning comes 90 days ahead and not 7, because the good remedy is to change the clients.

The pace of writes comes from retained history, and is unknown if that is under ten minutes. This forecast then uses the mean over the log's life, and counts a younger log as ten minutes old.

When kept receipts crowd the disks, a replica refuses a batch that has any new undated id. The Go client merges its callers' operations, so it fails only the calls with such ids, and sends the rest again.
Separate batches for the two kinds would have slowed every mixed load, for the sake of a rare state.

`retain_ids` is a call of its own, and not a field of `SetRetention`: an old replica would ignore the field and report success, and an old client would clear it.
It is refused before version 5, whose builds cannot decode it, and is not in the cluster file, so that nobody sets it without the question.

## Wrong guesses

- We expected horizons to affect nothing else. But they also kept a primary whose execution hung from proposing more than its history could hold. The script `all-stuck` relied on that:
  only 12 of its 20 writes entered the log. With all 20, the followers were as stuck as the primary, and rightly did not replace it.
- We took the first writes on a connection to a blank replica for a negligible case. That connection gets horizon 1, and an independent check saw 17 writes refused as stale after two of eight rebuilds,
  minutes after the upgrade. A process that is younger than the upgrade, by the log's age, and has never served at version 4, now gives all its connections the last horizon.
- The Go client explains a timeout by the last failure that it has seen. An independent check found one call's "will never run" in the error of another call, which could still commit.
  A failure that concerns only its own request now explains no other.
- Once clusters began at version 5, two mutants of the old mechanisms survived thousands of seeds. A quarter of the seeds now begin at version 4, and the old scripts run there unchanged.
