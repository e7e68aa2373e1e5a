# Wider faults on the new rules of the protocol and of storage

**Status: current.**

An independent review ran about 14,000 simulations with fault generators of its own, at 5bd3f7e1 and later, with every check of the simulator in force. The generators were not kept.
No write was lost, and no answer was wrong. It found two lasting stalls and one misleading error, which are fixed.

| Faults, on top of a seed's own | Runs | Result |
|---|---|---|
| A full replica is made to discard its state, and is then struck. Over a third of the runs reached the discard. | 1,190 | Held. |
| Power cuts in the middle of roll calls, seatings, swaps and installs, with all clocks between 59 years behind and 200 ahead | 1,570 | Held. |
| The same, from cluster version 1, with an operator who finalises | 1,080 | Held. |
| Eight rounds of short cold starts, `resume`, old machines and bounded faults | 880 | Held. |
| Corrupt memory, with crashes and elections during the repair, and overtaken copies | 570 | Held. |
| Two machines for each slot, which take turns and keep their own watermarks | 1,640 | Held. |
| Up to f replicas stay full, blank, damaged or hung through repeated power cuts | 1,060 | Four stalls, all [as documented](../../docs/guarantees.md#what-enough-replicas-means): a replica that had a seat could not become ready. Fifteen other failures were the generator's own. |
| Standbys forget at no cost to the fault budget | 2,420 | [A stall](../bugs/stall-standby-fails-during-its-promotion.md) in five runs. After the fix, none in 740. |
| Round trips of up to half an election timeout | 1,810 | [A stall](../bugs/stall-distant-replica-never-asks-its-last-peers.md) in three runs. After the fix, none in 1,300. One write was refused as stale after 5 s; that was [probably a known bug](../bugs/client-distant-client-is-always-stale.md). |
| Ordinary seeds from 600000 and 610000 | 2,000 | [`init` never ended](../bugs/operator-init-at-an-unlisted-replica-never-ends.md) in one. |

Three more runs with forgetful standbys stopped a process needlessly. In one, a roll call's caller had a stopped clock, and [reported a slot as taken](../bugs/protocol-stopped-clock-says-a-slot-is-taken.md).
In two, an image was more than eight eras old, and [was set aside](../bugs/storage-returning-replica-keeps-nothing-aside.md), which is that fix's stated cost.

**The check of dates** had fired with very slow processors, and with round trips of over a second. Neither is a fault in the dates.

- With long round trips, every peer's reading is as old as the delay, which the guarantee allows and the check does not.
- With slow processors, one turn of the primary's loop took a second. That is a pause: the primary then dates a write that has been waiting by the time at which the pause began.
  A gateway forwards only while it has a primary, so that date is close to the call's start. In 190 runs with pauses of 20 election timeouts, no receipt was dated more than 6 before its call.

**The fork that needs no consent** ([`limit-new-machines`](../bugs/protocol-a-quorum-of-old-disks-forks.md)) was examined a third time, by argument only. Nothing is left to try inside the replicas.

- A limit on the outage's length would rest safety on a clock, and break P5 for a long power cut.
- Taking a replaced disk for a silent slot fails when blank machines answer instead.
- A hypervisor's generation number misses a snapshot of the disks alone.
- A counter in another system works, and the watermark is one if no snapshot includes it.

The rule that keeps each log's eras apart, the bounds on views, and the hard state's size were only read. They held.
