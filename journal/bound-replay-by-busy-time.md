# Execution's busy time bounds both replay and the work in flight

**Status: partly superseded.** [A window that confirmations earn](one-window.md) replaced the window of proposals.

The same bytes of log can take very different times to execute. So a replica measures how long execution is busy. That one measure
now decides when to write a bookmark or a checkpoint, and how much the primary may propose ahead of execution.

**Older words on this page,** and what they mean:

- the primary's *rest*: the catch-up throttle
- *rot*: corruption
- *toil*: busy time

The size of the *pipeline* is now the execution window.

## The problem

Late fixes under failing tests had left replay bounded in three ways: bookmarks by bytes, bookmarks by the log's clock, and a count of time that brought checkpoints forward.
Work in flight was also limited in three: admission, a window that the primary earned by bytes and lost by a deadline, and the steps in which a resting primary
narrowed that window. Each addition said the same thing, that bytes are a poor measure of how long execution takes.

## The choice

So measure that. At each tick a replica looks at whether it is executing, or searching ahead of execution, and counts that time as *toil*.

- **Replay** (df7390a). A bookmark is written after 0.3 s of toil, and a checkpoint after 3 s and 2 s more for each million accounts. The store has no rule of its own any more.
  Bookmarks by the log's clock alone would have been shorter still, but checkpoints would have needed their own count, for when bookmarks rot.
- **The pipeline** (9f334b7) holds what was executed in the last 0.8 s of toil, up to 8 MiB. A primary that rests just closes it. That is also stricter than before:
  in the simulator, a light load had opened the window although execution was slow, and a flood then committed 6.8 MB through it. Now it is under 1 MiB.

Admission stays, as a second idea. It is each replica's estimate, made before a batch has crossed a thin link, and so can refuse at once. Only the primary can keep a batch out of the log.

## What we got wrong

- A pipeline that began at 64 KiB made a simulated flood's answers late for longer, so we gave it a floor of one entry, 256 KiB. But
  [that can be seconds of work](index-parity.md#with-4-gb-it-failed-again-for-another-reason). It now begins with that much credit, which decays like any other credit (b635465).
- The simulator executes too fast to earn bookmarks, so it now asks for them at random.

## Results

On eight-core machines, one run for each figure. None of the speed runs was checked, but for `failover` and `worst-restart`.

| | Before | After |
|---|---|---|
| `steady`: bookmarks written by five replicas in about 33 s | 121 | 130 |
| `steady`: p99, ms | 20, 20, 20 | 19, 19, 20 |
| `worst-restart`: longest gap, s | 2.6 | 2.3 |
| `failover`: gap, ms | 144 | 84, 145 |
| `overload`, with and without 9f334b7 alone: thousands a second | 478, 423, 387, 364 | 396, 355, 377, 367 |

That machine slowed throughout, and the old pipeline ran first in the first three pairs. A trace showed the new one at or near its full 8 MiB all the time, so we take the difference for drift, but
have not shown that. Two scenarios that were meant to make a primary rest seldom did, so what resting costs clients now was not compared; the simulator's runs with a straggler pass.
