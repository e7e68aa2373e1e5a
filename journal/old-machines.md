# A cold start asks for more than the word of the machines that answer it

**Status: current.**

An independent review found five ways to lose acknowledged writes, with one root. A roll call believed the roster of the best log that it heard, and counted faults among that roster's members.
So enough out-of-date disks agreed among themselves, and started a second cluster under the same log id. We had known of part of this, and had narrowed the promise.

## The rules

[The protocol](../docs/protocol.md#old-machines) has the argument, and `internal/consensus/vsr/trust.go` the code.

1. A call that no operator has ordered needs all but f of the known slots, by the smallest membership that its log lists. Standbys count, and so do the slots in the answerers' cluster files.
2. Every disk has a lasting id, and a disk that the log shows to be replaced does not count as having history, and is not seated by a roll call.
3. An opening entry needs a majority of real holders among the members of each listed roster.
4. A blank disk reports its watermark, and a log that lacks the watermark's commit cannot call the roll.
5. The primary refuses to add a replica or to shrink, and a replica ignores `cold_start_wait`, unless it is given `--allow-old-disks`.
6. From cluster version 2, a vacant seat names its last disk. A new disk stores the commit of its seat before it votes.

## Why our tests missed it

The model and the simulator shared the protocol's assumption: they counted a former member's disk against the budget of faults. Neither had a replaced machine that returns at no cost.
The model's watermark exposed every disk that came back, and the simulator restored an image from before a growth as a wipe. Both now draw these faults.

## What we did not choose

- **Await every standby.** Then one dead standby would block every cold start.
- **Count a replaced disk as silent.** An image from before a wipe looks the same, so one faulty member would stall a cold start for ever.
- **One id that changes at each start.** A crash between a seat's entry and the write of the id would make a sound disk look replaced. So half of the id lasts as long as the disk's history.

## The cost

- **Availability.** A cold start with more than f silent machines, standbys included, needs `ledgerlog resume`. With `cold_start_wait`, two dead members and a dead standby used to resume by themselves.
  That state is exactly what the answerers see in [a fork](bugs/protocol-one-snapshot-forks-after-a-swap.md), so both cannot be had. A slot that a cluster file names and that never runs counts as silent too.
- **Operations.** Even a routine move of a healthy replica needs `--allow-old-disks`.
- **Protocol.** `Report` has two more fields, and `ChangeRequest` one. An earlier build ignores them, and is as safe as it was. Rule 6 needs a cluster version, and a field in the control file.
  A disk from an earlier build gets its id at its next start.
