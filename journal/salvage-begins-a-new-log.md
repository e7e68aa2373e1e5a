# A salvage is offline, and begins a log with a new id

**Status: current.** Built in `5ebb6f2`. [The runbook](../docs/runbooks.md#three-disks-are-gone) gives the steps.

## The problem

When three of five disks are gone, the runbook said to copy a survivor's directory to a blank slot and delete its label. That made a third "history", and kept the log's id. So the history forked
where nobody could see it. A reader that had seen position 1,000 of the old history went on to position 1,001 of the new one, and a lost machine that came back was taken for a member.

## The options

**Change the id in the protocol,** by a roll call that follows the best surviving log. We designed this and did not build it. Every message, checkpoint and index file carries the log's id, and all of them
assume that it never changes. Replicas would have had to accept two ids while the entry was pending. Worse, a replica that was later rebuilt from a checkpoint older than the fork, and restarted midway, would
have looked exactly like an old disk.

**Change the id offline.** `ledgerlog salvage` executes all of one stopped survivor's log, and writes two checkpoints whose roster has a new id and seats nobody. It discards the old entries, so nothing with the old id is
left for a peer to copy. `ledgerlog init` then treats that disk as it treats an interrupted founding: it builds on the best log, and keeps that log's id. The protocol needed one change. "Founded" now means that
the committed roster seats someone, and no longer that some entry has committed.

We chose the second. A running replica never changes its log's id, and a restore from an archive can use the same path: lay out a checkpoint in a directory, and begin a log on it.

## Details that matter

- **Uncommitted entries are kept.** The lost disks may have completed their quorum. A checkpoint of them would claim that they had committed, so a marker file keeps any replica off the directory until the salvage has
  finished. A test cuts the power at every disk call.
- **The old id and the last shared position are in the log's settings,** and so in every checkpoint. A client of the old log gets that position in its error, from any one replica that knows it.
- **The settings survive,** and the revocations with them. `init` ignores the configuration file's settings for a salvaged log.

## What it costs

- The second survivor's data is not reused, and a founding commits only when every replica holds it. So writes resume after four copies over one machine's link. The old steps needed one.
  With 949,000 operations (52 MB of segments), the salvage took 0.6 s, and `init` took 73 s at a maximum rate of 3 MB/s. We have not tried it at 2 TB.
- The id index is keyed by the log's id, so the salvaged replica builds its index again from its own segments.
- The command can compare only the survivors that are running. It says which ones it could not reach.
