# A cold start is a roll call that asks every listed slot twice

**Status: current.** [A later entry](watermarks-and-the-short-call.md) adds a way to go on without every slot, and [four vouched disks take it by default](four-disks-restart-by-themselves.md).

After a power cut no replica has a vote, and some disks may be blank or old. The cluster restarts by a *roll call*: one replica
hears every slot that its log lists, and then asks each again. [A later entry](roll-call-commits-on-joint-quorums.md) says when a
roll call commits.

## The problem

Every process starts without a vote, and only a quorum of voters can seat it. After a power cut there
are no voters, so by the ordinary rules the cluster never starts again. Something has to trust disks,
and up to two of five may be blank, or old images that don't know it.

## Options

The figures are schedules that lost a confirmed write, in the randomised model that preceded the code.

| Option | Lost | |
|---|---|---|
| Wait for an operator | – | Breaks the promise to resume unaided, and the operator knows no more than we do. |
| Take the best log of any three disks with history | 33,352 in 20 million | Three disks can be two old images and a straggler. |
| Hear every listed slot, once | 23 in 20 million | Answers given at different times can add up to more than two wipes. Found by reading, after an earlier model had passed millions of schedules. |
| **Hear every listed slot, then ask each again** | 0 in 100 million | Chosen (`c5f4edc`). |

It costs availability in one case: when three or more fail at once and one of them never returns,
somebody must start a blank replica in its place. `status` says which.

## Decisions made while building it

**The log records that a roster change committed.** A roll call awaits the slots of the last
*committed* roster, and the commit number lives in later entries' headers. In an idle cluster, a
vacancy would be the last entry, and after a power cut the vacated machine would be awaited after all.
So the primary appends an empty entry as soon as a roster change commits.

**Founding is a roll call.** A first sketch polled, and then sent the founding entry, replacing any
earlier one. But the earlier one may have committed, and taken writes, between the poll and the
entry's arrival; the replicas that hadn't seen those writes would then switch to another log id. As a
roll call, `init` first makes everyone give up their seats, so what it sees can't change, and it
builds on an interrupted founding instead of replacing it. No committed entry is ever overwritten, with
no exception for the first.

**An interrupted founding doesn't finish by itself.** If the founding entry reached three disks and
an automatic roll call seated those three, the cluster would begin life with two faults that nobody
knew of. So the roll call runs only on a log with a committed entry, and `init` reports success only
once a quorum has that fact on disk.
