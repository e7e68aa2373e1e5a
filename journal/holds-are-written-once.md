# Open holds are listed by position, and a checkpoint writes a hold once

**Status: current.**

## The problem

With the payments of `day.toml`, a hold is open for 20 s, and a checkpoint falls every 3 to 8 s. Every checkpoint wrote every open hold, so the cost grew with the square of the rate.
At 630,000 operations a second, checkpoints took 13% of a replica's processor time.

The heap of deadlines took a tenth of the serial lane. We had thought a removal cheap, since seven in eight entries are leaves. But holds are resolved oldest first, and the oldest are near the root.
So each resolve moved an entry down several levels, and wrote to a cold cell at each. After a checkpoint, the lane also copied the whole heap, at 24 bytes a hold.

## Finding the next deadline

| Option | Result |
|---|---|
| A tournament tree over the cells' slots | Not built. Free slots are reused in no order, so nearly every resolve would end its group's winner. A checkpoint would have to sort. |
| A list in the order of positions, compacted by moving entries between groups | Not built. Every move writes to a cold cell. |
| **That list in groups of 64, which shrink in place, with a lazy tournament tree** | Chosen. A resolve clears a bit. A snapshot copies 40 bytes for each group. |

Version 6 stores holds in the heap's order, so the heap is kept beside the list until the upgrade. A test compares that order with 862f73da's.

## Writing each row once

| Option | Result |
|---|---|
| Longer intervals between checkpoints when many holds are open | Not built. The interval bounds a restart's replay. |
| Deltas of the holds that have ended | Not built. One old hold would keep every later delta alive. |
| **Share a part while half of a full part is live, and list the live positions** | Chosen. The list takes about a byte for each open hold, against 100 for its row. |

The background lane plans the parts from the previous manifest and the open positions, so the plan is the same after a restart. A part is rewritten after 32 checkpoints in any case, as the balances are.
A checkpoint may have up to twice as many rows as open holds.

## Figures

`BenchmarkMix` on a busy Intel machine, in ns an operation. Its gateway's code did not change, and shows the machine's drift.

| | 02cad75c | After |
|---|---|---|
| The serial lane | 984 | 770 |
| Background work | 910 | 494 |
| The gateway | 523 | 409 |

So the serial lane gained only about 5% beyond the drift, and not the tenth that we had hoped for.

In `capacity-payments` on 18 cores, checkpoints fell from 13.0% of the replicas' processor time at 630,000 operations a second to 3.6% at 680,000. That is one profile of each, and other changes lie between them.

The budgets for holds rose in 8765e41d, by 0.024 objects and 15 to 23 bytes for each operation. A profile of allocations gives all of that to these lists, and none to adjustments:
each group of 64 holds was allocated once, and copied twice as its holds ended. Since 412997cd a sparse group is shrunk only once another is sparse too, and the memory of an ended group is reused
unless a snapshot shares it. A follower is back from 0.644 objects to 0.619, against 0.620 before the rise, and the primary from 0.849 to 0.829, against 0.825.
