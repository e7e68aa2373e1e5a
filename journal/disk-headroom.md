# The cluster keeps headroom on its disks, and takes writes only while a quorum has room

**Status: current.**

Replicas hold the same bytes, so their disks fill together, and a full cluster could not even delete history. The primary now
refuses writes while a quorum still has free space in hand, which we call *headroom*. The *floor* is the least free space at which
a replica goes on storing data, and the *ballast* is a file that it can delete to make room.

**Older words on this page,** and what they mean:

- a *merge*: a compaction
- a replica's stored *promise*: its hard state

## The problem

An independent review gave five replicas a disk of 200 MB each, the default of no retention, and one writer. All five
stopped with "no space left on device", and stopped again at every start. `set retention` needs a running cluster, so nothing
could free the space. `status` never mentioned space, and advised starting replicas on empty directories, which would have
destroyed the ledger.

The broken property: **a replica must be able to finish, restart and delete, whatever clients have sent.** Nothing owned it.

## Why our tests missed it

The simulator had a "full disk" fault, and it hid the bug in three ways:

1. It struck one disk at a time, so a quorum was nearly always left. Real disks fill together, because they hold the same bytes.
2. The oracle *excused* a process that stopped on a full disk, however often it did so.
3. The fault ended by lifting the limit, and so did the healing before every check of liveness. The test itself supplied the
   remedy that an operator did not have.

The lab's `fill-disk` did the same: it marked the process as meant to die, and `restore` restarted it on a mended disk.

Now the simulator has disks of finite size, on which a write that finds no space is a violation unless another program filled
the disk. One run in twenty ends by filling all disks, perhaps cutting the power, and demanding reads, retries and a change of
retention, and then new writes, *without* adding space. The lab has `resize-disk`, `exhaust-disk` and `hostile/full-disks`, and
no longer excuses a process that exits on a full disk. The checker fails a refusal for space while a quorum had room.

## The decisions

[The manual](../docs/sizing.md#when-disks-fill) describes the result, which landed in 1375dd7. Only the chosen options were built;
the others were rejected by reasoning.

**Whose disk decides?**

| Option | Why not |
|---|---|
| Any replica that is short stops writes, as etcd's NOSPACE alarm does | One small disk would stop the cluster. |
| Only the primary's | A primary with a large disk would fill three small ones, and then `set retention` could not commit. |
| An alarm in the log | It needs an entry to set and another to clear, on disks that are short. Free space is local and changes by itself, so it travels in the beacons. Safety does not depend on it. |
| **A quorum of voters** | Chosen. It costs this: up to two replicas may step aside before writes stop. Status and alerts show that. |

Reports are up to 100 ms old, so the primary charges each voter for the entries after its report, at six times their bytes,
and *waits* when a quorum's credit is used up. It refuses only on measured space. Refusing on the estimate would have told
clients "no space" on a half-empty disk, under a flood.

**What does a replica with a full disk do?** The first idea was to hold its log write, so that it would look like a hung disk,
which the protocol already handles. But a hung replica is silent, and a roll call must hear every seated replica: one full disk
would have blocked a restart of all. Instead it drops the primary's entries, which to the protocol is message loss, and goes on
storing promises, which overwrite a block in place.

Such a replica can never execute the entry that lowers retention. It reuses the rebuild's way of making room: it fetches a
peer's manifest, and deletes the segments that it expires once a quorum has that checkpoint.

**Retries.** A client whose write committed just before the refusals began must be able to learn so. Sending the retry through
the log costs a block each time, without bound. So the replica answers from a linearizable look-up, if it finds every id.

**Another program fills the disk.** A ballast file, as CockroachDB has, but dropped by the replica and not by an operator. We did not try to
resume after a failed write: the store's state is in doubt by then, and a restart is the path that is tested most.

**Index merges** borrow up to a third of the index, far too much for a ballast. They are part of the headroom, and are also
limited: none begins without space, and those under way are abandoned when the floor needs it.

## What failed

- The ballast was at first dropped whole, and made again only whole. Seed 2134 found two replicas that had dropped theirs during
  a brief shortage, had too little to make it again, and so had none when another program took the rest. It now shrinks only as far as it must.
- Shrinking it that way then fed it to the program that was filling the disk. On real file systems, `cat /dev/zero` left two of five replicas
  with 0 and 1 MiB, because each step that a replica freed kept `cat` going. The simulator's filler had taken everything at one instant. It now
  also fills gradually, and the core of the ballast is kept until free space has stopped falling.
- On a disk with no byte and no ballast, a replica still failed at every start, and so held up a roll call. A restart from a bookmark has
  part of a segment to write. The simulator's test had no bookmarks, and a run on real file systems found it. That write now waits for space.
- A replica with a full disk at first kept its vote. Two sound voters and one full one then kept a primary in office that could commit nothing, not even the seat
  of a third sound replica that had restarted, and no roll call began. It now gives up its vote after two seconds. Not at once, because all five can be
  full for a moment while they wait to use their ballast, and that should not need a roll call.
- A rebuild onto a small disk overshot the floor, because what it had asked for was counted in compressed bytes, and only at each tick. It was left
  without room even for a manifest. Requests now spend an allowance, in the bytes that they will store.
- The index's bound was 20 bytes an id. A test on a disk of exactly that size failed: a run also takes 8 blocks however small it is.
- The first forecast said "full in 34 s" just after retention had freed half the disk, because its window still held the flood.
  The window now starts afresh when a disk has been low.

## A full replica that could not catch up

The scenario's small disk was at first 55 MB, less than the replica's own headroom. That replica never caught up: 26 MB of old log and index left too
little for 7 MB of history. We enlarged the scenario's disks. An independent review found that this also hid a real fault. The broken property:
**a replica whose disk could hold a blank rebuild catches up unaided.** Our tests missed it because each small disk was its data *plus* the headroom.

The simulator now rebuilds a blank replica onto a small disk, fills the disk, and returns to the first retention. In a sweep of 24 such runs, with disks
from the headroom to 4 MiB more, and with small and large operations:

| A full replica deletes | Runs that stayed full | |
|---|---|---|
| Expired segments only, as before | 16 | |
| Also the index's runs of expired ids, and the log's files that wait for reuse | 15 | Chosen |
| Also its log up to its newest checkpoint | 8 | Rejected. A restart could no longer fall back on the previous checkpoint, so one corrupt file would make the disk forget. |

The gain is small there, because the simulator's log is larger than its history. At the reference load the proportions are reversed: the index
is hundreds of gigabytes, and the log about one. `hostile/barely-enough-disk` lies between the two, with a disk of 80 MB and 28 MB of history.
Before the change its replica stayed full. Now it serves again 1.6 s after retention is lowered.

Dropping the runs needed no new rule. The index already treats a corrupt run this way: its positions are no longer covered, and a search of them
is refused. So the replica executes nothing more until it has installed a checkpoint. A quorum holds that checkpoint, or nothing would have been
released. `Expire` would have been the wrong call, because an install can be given up, and the index must then be able to take those ids again.

With its first sizes, the scenario also failed later, when another program filled the disks. That had another cause. The 55 MB disk had never
regained the space for a ballast, so it was left with 2,288 bytes and nothing expired to delete. Only an operator can mend that.
The first draft of `hostile/barely-enough-disk` failed in the same way, with 35 MB free where a ballast needs about 40. It now lowers retention again before that step.

## What is left

On the tightest disks the property still did not hold, because a full replica kept its old log. [That has since been fixed](bugs/known-full-replica-never-votes-again.md).

## Figures

The review's reproduction, on five disks of 200 MiB: writes were refused at 54 to 58 MiB free, ballast included, with all five
voting. `set retention --size 20MB` committed, and the cluster was available at the next look, 8 s later.

`hostile/full-disks`, at 20,000 writes a second on a busy machine: 19,742 a second beside one full disk; 130,751 refusals for
space; 1,450,436 writes acknowledged and none lost. Within 0.7 s of lowering retention, writes had resumed and all five served.

The commit path gains one pass over at most seven reports for each entry. That has not been benchmarked on a quiet machine.
