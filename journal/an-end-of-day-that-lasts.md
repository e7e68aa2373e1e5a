# An admin's cut is marked in its record, and an old cut is made again from the archive

**Status: current.**

## The problem

Replicas kept the latest four cuts, so any writer could evict the day's cut. `cut verify` then failed with the code of a failed audit. `GetHold` found nothing once a hold's ending had expired.

## Which cuts stay

| Option | Result |
|---|---|
| Four in all, and a writer's cut evicts only a writer's | With four admins' cuts, a writer's cut could never be read. |
| Only admins may cut | It breaks programs that follow the manual. |
| **The latest four, and the latest four of admins** | Chosen. No promise narrows. The disk holds up to eight cuts. |

A replay of history knows no cluster versions, and version 6 is frozen. So the record of an admin's cut has one byte of details from version 7 on, and a replay keeps the same cuts as execution did. The digest leaves that byte out.

## A cut that has gone

| Option | Result |
|---|---|
| Replicas read it from an archived snapshot | It needs no credentials, but a cut may come and go between two snapshots. |
| **The command executes the archive again, from a snapshot before the previous cut** | Chosen. It reaches every cut, also across a restore, with the code of `archive verify`. The auditor must be able to read the bucket. |

Only a replay shows where the previous cut is. So a short first pass starts at the last snapshot, and a second follows if that snapshot was too late to cover the cut's records.

A failed audit keeps exit code 2, so that no script's alarm falls silent. A cut that could not be audited has the new code 6.

## A hold that has gone

The archive's lists already index UUIDv7 ids by date, and a record that ends a hold has the hold's id. So the search for an ending is the search of a look-up. For any other id it scans from the hold on, which is slow if the hold was open for long on a busy ledger.
A hold whose ending is not found is reported as absent, because a record without an ending would say that the hold is open.

An independent check found that fronts did not ask the archive: a replica had sent them "no hold" in place of an expired record.

## Figures

These are of the commands, on five replicas on a busy machine, with an archive in a directory. The day had a million openings and two million transfers.

| | Time |
|---|---|
| `cut verify`, while the replicas keep the cut | 7.8 s |
| `cut verify`, from the archive | 3.6 s in each of three runs |
| `hold show` of an archived hold with a UUIDv7, which was open all day | 0.37, 0.27, 0.25 s |
| The same with a name as its id, which scans three million records | 0.57, 0.46, 0.52 s |
