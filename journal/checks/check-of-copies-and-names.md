# A check of the rules for copies, and for naming a log

**Status: current.**

An independent check tried to break [a copy has no history](../a-copy-has-no-history.md) and [name the log first](../name-the-log-first.md), as an operator might by mistake.
It began at 2d1c958f, and repeated most trials at ec027240. Its scripts are not in the repository.

Each trial ran five real replicas on one busy machine, on ext4 and tmpfs. A client paid over JSON, and recorded each acknowledged id with its position. If the cluster took writes at the end, its log had to hold every one of those, once.
A cluster that took no write for some seconds counted as stalled. Directories were compared by the SHA-256 of every file.

## What broke

| Fault | Seen | Mended in |
|---|---|---|
| A backup was written in place over five directories that `move` had retired. | 1,600 of 2,921 payments lost | c1bf4974 |
| The result of a salvage or a restore was copied, and both were founded. Or a kept copy was founded again after a total loss. | Two clusters paid under one log id; 1,200 of 2,641 lost | c1bf4974 |
| After a clean stop, a restore in place overwrote all but the control file. | 2,040 of 3,241 lost | c1bf4974 |
| A backup of running replicas was written in place after a power cut, however much later. | 83,400 of 104,081 lost, 150 s after the backup | c1bf4974 leaves minutes |
| `move` went into its own directory by a symbolic link, and then said to delete that directory. | The advice would delete the data | c1bf4974 |
| `init` spent a permit from a backup of the certificates. | An empty ledger | cb2c0e8d |
| `init` spent the permit of new certificates, after a restore to a mistyped path. | An empty ledger | cb2c0e8d prints `init --log-id`; so does `migrate` since ec027240 |
| After a power cut, two wrong directories confirmed each other beside three right ones. | Their logs were rewritten, and nothing was lost | cb2c0e8d |
| `salvage --drill` took a member's own directory. | The cluster lost one disk | cb2c0e8d |
| A test copy of a running cluster was made with `cp -al`, and started. It wrote through the links. | All five real disks lost their history | ec027240 |

Each trial was repeated after its fix. The check wrote ec027240 itself, so nobody else has reviewed that commit.

## What still loses a write

All of these also put back the watermarks, which were beside the directories. With `--watermark` on another device, the first case stalled instead.

| Case | Lost | Does limit L1 cover it? |
|---|---|---|
| A backup of running replicas is written in place within seconds, after `kill -9`: by `cp -a`, `rsync --inplace` or `tar --overwrite`. | 3,480 of 5,321 | Yes |
| The same after 150 s, if the cluster was idle from just after the backup. Only a write renews the control file. With one batch a second, the copy was exposed. | 10 of 20,651 | Yes, as worded since ec027240 |
| Copies that were taken under 862f73da are put back after the upgrade. | 1,720 of 3,321 | Yes |
| A backup is taken, 862f73da runs after a rollback, and the backup is written in place. | 1,800 of 5,161 | Yes, as worded since c1bf4974 |

Plain `init` with the fresh permit of new certificates still founds an empty ledger on five blank machines. Three directories of another log are a quorum of that log, so they confirm each other, and are written as at their own restart.

## What held at ec027240

| Tried | Result |
|---|---|
| 44 ways to put back all five directories: `cp`, `rsync`, `tar`, hard links and partial restores, of running and stopped replicas | The four restores in place within seconds lost writes, as above. One put back hard links to current files, and lost nothing. The other 39 stalled, or were refused. |
| One to five copies beside originals, blank disks and dead machines, with `cold_start_wait`, `resume` and `init --new-ledger`; copies of copies that had run | Two rejoined unaided. Without three originals, the cluster stalled. |
| Each replica copied in turn, also across file systems; renames, `chown`, `chmod`, `touch` and hard links to the originals | No operator was needed. Starting all five originals again stalled. |
| 60 power cuts and clean stops, many during a start; 16 pairs of rebuilds amid kills, half begun by 862f73da; a salvage's founding amid kills | Nothing was lost, and no original was called a copy. |
| `move`, killed at successive syncs, renames and writes, and repeated, with both sides started after each kill | Never did both sides have history. Once, a replica started on a destination that had no marker yet, as a blank one. The move then needed another destination. |
| A rolling upgrade from 862f73da, a rollback and a second upgrade, with power cuts | Nothing was lost, and later copies were exposed. |
| The results of `salvage`, `restore` and `migrate`, carried by `move`, or copied and salvaged again | Each was founded with every payment, under an id of its own. Migrations from e27a0155 and 21020fdc were tried at b694df15. |
| `init` after 15 losses, most with the permit restored, and 14 interrupted ones | No empty ledger was founded over history, and every founding could be finished. |
| 94 starts on another log's directory: whole, with files missing or halved, or in mid-copy, of this build and 862f73da, with peers up or late | Each was unchanged or set aside whole, unless it held no data yet. An earlier run overwrote a control file whose entries had all been deleted. |
| Ten wrong forms of `--replaces` and `--drill`; drills beside the real cluster and its bucket, with crossed addresses | No file changed, no log joined the bucket, and no replica joined the drill. |

Not tried: full disks, device snapshots, serial numbers, file systems without birth times, real power cuts, standbys, clusters of three, and a migration from cf594d3 followed by a move.

## The review of changed tests

The review read the tests that changed in 4945def5, ed042966, 610de60c, 56e231ee and cb2c0e8d. It found none that is less strict in a way that matters.

- **The checkers still make images that nothing exposes.** The outside checker's `images-before-shrink` still loses writes. The lab's `three-old-images` without watermarks still forks, and no replica calls its disk a copy.
  A build of 2d1c958f that recorded each exposed copy ran the tests of storage, the replica, the node, the server, the command and the simulator. The simulator exposed none.
- **Four older tests now meet a copy** that they did not intend: the scripts `default-watermark`, `verify-watermark` and `setaside`, and one test of the server's certificates. What they assert does not depend on the disk's history.
  `setaside` shows that a directory which has been set aside counts as a copy.
- **`wal.Rebind` rewrites all four blocks of the control file,** so an image loses any damage to one of them. Damage that comes after the image is unaffected.
- **The six marked tests of old disks** keep their faults. Copies must now pass, and images must still do harm, so neither half can pass idly.
- **The outside checker** never asked `both-serve` of absent members by default. Its late copies no longer name a horizon, which gives the server less help. Its `init` has `--new-ledger`, so the permit is not what refuses it.
- **The ten deleted runs of the model** concern version 4, which no longer runs. The edits to the other runs' invariants only remove exceptions.
- **The tests of wrong directories** are stricter: they compare every file, label included. The deleted ones tested a poll that is gone, or allowed changes that are now forbidden. The deleted mutant's early write now stays in memory.
- **`TestInitFoundsNoLogBesideSurvivorsThatItCannotReach`** passes only because its `init` no longer asks for an empty ledger. That is the rule, and `--new-ledger` still founds one there.
- **The deleted test of a stale watermark** staged a rollback to e27a0155, which cannot happen now. The three changed transcripts have the same commands as before.
- **The guarantees** promise less than at 862f73da only as intended: three copied directories now stall a restart. The limits' other new cases were known issues then.
