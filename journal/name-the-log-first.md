# Name the log before touching anything

**Status: current.**

## The problem

Five bugs had one cause: something acted on a directory or a cluster before anybody had said which log it belonged to.
[A wrong directory was rewritten](bugs/operator-wrong-directory-is-changed.md), [a damaged one was overwritten](bugs/operator-wrong-directory-without-checkpoints-is-overwritten.md),
[a stale note refused the right one](bugs/operator-stale-note-refuses-a-disk-of-the-right-log.md), [`init` founded over history](bugs/operator-init-founds-over-history.md),
and [a drill took a real member](bugs/operator-restore-drill-captures-a-wiped-replica.md). Each had a partial fix, and three had a test that still failed.
The log's id was in up to three places: the roster, the file `WATERMARKED` and the hard state of a vouched disk. A start asked its peers for one second, and then wrote anyway.

## Directories

A start must not write until it knows its log to be the cluster's, and must not wait for replicas that are waiting for it.

| Option | Outcome |
|---|---|
| Open only once a peer has answered | Built earlier. A replica answers only after it has opened its disk, so no cluster restarted after a power cut. |
| A small server that answers polls before the directory is opened | Not built. It would need its own status, revocations, addresses from the log and notice of removal, and the simulator would not run it. |
| Split every part of storage into a reading half and a writing half | Not built. The label, the set-aside, the discard, the manifests, the id index and the log all write while they open, and the next such write would bring the bug back. |
| Open on a scratch overlay, and open again once confirmed | Not built. Every restart would load its checkpoint twice. |
| **Open on an overlay with a redo log, and flush it once confirmed** | Chosen. The rule holds whatever storage does, and a start that fails for any reason changes nothing. |

The last option had once been judged too dangerous, since its syncs are not real, and one early message could lose a write. One rule removes that danger: until the flush has ended, the protocol only polls.
It acts on no message of its own log, and asks for no write. The simulator runs that code at every restart.

**Who confirms.** A poll names its sender's log, so replicas that restart together confirm each other. A voter of the log is enough, and so is a quorum that holds this log or none.
Any other holder is enough after an election timeout, because a disk's members may be out of date. So two wrong directories of one log still confirm each other if no quorum of the right log is heard within that time.
They then write only what their own cluster's restart would, and exit when the quorum answers.

**The watermark only refutes.** The plan was to let it confirm too. But the default watermark lies beside the directory, so a wrong `--dir` brings a matching one. And a replica that hears nobody gains nothing by writing.
To refute, the disk must know that a watermark has named its log, since after a salvage the watermark rightly names the old one. That is one bit of the hard state.

**What went wrong on the way.**

- The first version dropped messages while it waited. Eight of the simulator's scripts failed, two because they no longer reached the state that they test. With the last 64 messages delayed instead, every script's output is as before.
- It also neither scrubbed nor repaired its memory while it waited, and two tests of a lone replica failed. Those jobs now run on the overlay, and the flush waits for them.
- A replica whose execution hung then never joined. So those jobs begin only after an election timeout of silence.
- Syncs were all deferred at first. In one seed of 1,800 a start then called a checkpoint durable whose marker a killed process had left unsynced. Nobody had been told, but a sync changes nothing, so what the disk already holds is now synced at once.
- Only voters of another log kept two wrong directories from confirming each other. An independent check started them beside a quorum that was restarting, so non-voters now count too.
- Some repairs at a start carry on if the disk is full, and a flush cannot. So the overlay refuses a write that would not fit.
- The id could not reuse the bytes of `VouchedLog`. 862f73da keeps those when it rebuilds a disk into another log, so a rollback could leave them stale. It zeroes the new bytes.

**Cost.** Data that names no log is set aside, and takes room from the rebuild. That needs the loss of the checkpoints and of the hard state, or of the checkpoints alone before this build's first start.
The watermark does not refute a directory that only 862f73da has run, unless it vouched for that disk; the peers do. A lone replica executes only as much of its log as fits in memory.
A restart no longer waits a second for silent peers. The time of a restart was not measured.

## `init`

Blank replicas hold no evidence, but the operator's machine can. `certs` leaves a permit, and an empty founding spends it. The replica enforces the rule too, so a program that calls `Init` at every boot founds nothing.

- The permit is spent before the call, and put back only after a refusal. After an unknown outcome the error gives the command with `--new-ledger`.
- An interrupted founding needs that flag too. A log that is damaged from its second entry looks the same, and would be founded again, empty, under its old id.
- The permit expires after a day. Otherwise a new authority for a running cluster would hold one for ever.
- An independent check founded an empty ledger with a backup of the certificates. So the permit now holds its file's birth time.
- It founded another with new certificates after a restore, whose directory no replica had been started on. So `salvage` and `restore` now print `init --log-id`, which founds nothing else. Plain `init` with a fresh permit still would.

## Drills

The manual asked for a separate authority and a copy of the bucket, and nothing checked either. A cluster's name is already in every certificate and label, so a drill needs only another name, and no archive.
Neither `--replaces` nor `--drill` is the default, because either mistake is costly. The plan prints both. A drill refuses a directory that is known to be a replica's original.
