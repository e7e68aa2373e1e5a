# All members but one restart by themselves, if their disks are vouched for

**Status: current.** It holds from cluster version 8 on. [The protocol](../docs/protocol.md#the-watermark-and-the-short-call) gives the rule, and
[the guarantees](../docs/guarantees.md#a-cold-start-without-every-machine) its limit.

## The problem

After a power cut with one dead machine, four sound members [waited for ever](bugs/stall-cold-start-awaits-every-seated-member.md), which broke P5. The wait guarded against two snapshots that fool their watermarks.
But the runbook ended it with a blank stand-in, which takes the same risk, only later and by hand.

The new default had to lose nothing beside one unseen snapshot, and nothing while at most two members are faulty.

## The options

A commit has f+1 witnesses. A call that hears k trusted members hears at least k−f of them, so it survives k−f−1 snapshots.

| Who goes on | Result in the model |
|---|---|
| Any vouched quorum | One snapshot loses a write in 13 steps (`cold-default-bare`). It stays a setting. |
| All but one, whatever the size | With three members that is a bare quorum, and loses a write in 9 steps (`cold-default-two-of-three`). |
| Any f+2 | Safe beside one snapshot. With seven members it would let two snapshots lose writes where three are needed now, for a case that needs two dead machines. Not built. |
| **All but one, and at least f+2** | Holds in 31 million states (`cold-default-3-1`), and beside replaced machines in 38 million. Two snapshots lose a write in 15 steps (`cold-default-two-images`). **Built.** |

A blank fourth disk does not count: beside one snapshot and the dead member, it would be the third lost witness. The bound on silent slots stays too, so [silent standbys](bugs/protocol-silent-standbys-block-a-short-cold-start.md) still block the call.

The silent member need not be dead. Two snapshots and two machines that were since replaced look just like four members after a power cut, while the fifth may be running the cluster with their successors.
That too needs two unseen snapshots, and no rule that ends this wait can exclude it.

The wait is five minutes, and begins when the fourth disk answers. So it has to cover only how much longer the slowest machine takes to boot than the others.

## Members without seats

A member that had been silent for a minute has no seat, and [its disk did not count](bugs/core-resume-refuses-three-sound-disks.md). Counting it is safe, since any quorum of members meets a commit's witnesses.
An earlier attempt did only that, and the stall stayed: the call's entry needs a quorum of the *old seats*, so that a later call from an old log finds it. With two of three or four seats answering, it can never commit.

| The entry then needs | Result |
|---|---|
| A majority of holders | One snapshot, one wipe and one silent member lose it, in 20 steps (`cold-default-majority-holds`). |
| **Every member that answered with history** | Holds in 15 million states (`cold-default-seatless`). A later call that lacks the entry needs two snapshots beside the member that was left out. **Built.** |

After a bare quorum, two members were left out, and one later snapshot completes a quorum with them (`cold-seatless-writes-off`). Nothing can be written to dead machines, so no rule avoids that.
Blank stand-ins have the same effect, and the limit counts both alike: the disks that were left out have lost data until they rejoin.

We first guessed "until they vote again". The model showed a member that takes up a seat from an *earlier* call after it was left out, and has learned nothing by that.
It also showed that the disk to count is the one that the roster names, and not a replaced one that answers in its slot.

## Beside a5bef346

Both rules begin with version 8 in the caller's log. a5bef346 could follow such an entry, but an operator who wants `"forever"` needs a moment at which to say so, and finalising is that moment.
A wait in the cluster file together with `--allow-old-disks` means a bare quorum, as before. The flag alone does not, because it also consents to changes of members.

## Evidence

A quarter of the simulator's seeds have the default rule with a short wait. One old image may then fool its watermark under any random faults, or two with seven members, and the oracle checks every call's count itself.
