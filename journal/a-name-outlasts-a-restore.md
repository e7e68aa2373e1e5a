# A file's name exposes a backup that is written in place

**Status: superseded.** [A stamp in the data directory](a-stamp-in-the-data-directory.md) has replaced the counter. The section on snapshots still holds.

## The problem

[A copy is detected by its files' birth times.](a-copy-has-no-history.md) `cp -a` over the same files keeps those, and takes the default watermark back too.
Five such restores lost 1,000 of 1,100 acknowledged payments. The control file's renewal came only after a minute, and only before an append.

## Options

Only the last was built. The others were weighed on paper.

| Option | Verdict |
|---|---|
| Renew the control file by a timer | It ends the idle case, and still misses a minute. Renewing each second would put two more syncs before a commit. |
| Make the watermark anew at each write, and check its birth time | It cannot tell a restore from an operator who has moved the watermark. Five moved watermarks would make five copies. |
| Put the whole watermark in a name | It misses `rsync --inplace --delete`. Deleting the watermark, as runbooks say, would also leave it in force. |
| Two files that are made anew in turn | It needs two writes after the backup, and the case that lost payments has one. |
| An empty file with the watermark's version in its name, whose birth time the watermark records | **Chosen.** A restore that deletes nothing leaves the later name. One that deletes it makes a file with another birth time. |

The evidence counts only while the watermark is the very file that recorded it, so a moved watermark is as good as before. A missing counter proves nothing.
a5bef346 ignores the counter, and writes zeros for the two birth times, so a rollback needs no care.

The danger is a false alarm, which makes a sound disk count as blank. So the name follows the sync, a new counter has the version 0 until a record names it,
and a watermark whose newer blocks are both corrupt may be one behind. `TestNoFaultButARestoreMakesAFileLookOverwritten` mixes those faults, and the simulator fails if a replica takes its own files for a copy.

A write of the watermark took 0.51, 0.44 and 0.53 ms before, and 1.03, 1.21 and 1.30 ms after, in alternate runs of 300 on a busy machine. There is one a second, on its own lane.

## Snapshots of machines

The counter was also the attempt at snapshots of whole machines, and at a damaged last write, without a witness outside the cluster. It fails at both, as the three marked tests in `internal/testing/sim/images_test.go` show:

- A snapshot restores names and birth times too. Any other record on the machine fares the same, and the time since the snapshot looks like the length of a power cut.
- A last write is acknowledged before any watermark can name it. Waiting for the watermark would add a sync on a second device to every commit.
  Locating a single flipped bit would tell that one damage from a torn write, but not a sector that reads as zeros, so it was not built.

[The proofs](a-model-of-forks.md) stand: in each case two histories leave the same bytes, and demand opposite acts.
