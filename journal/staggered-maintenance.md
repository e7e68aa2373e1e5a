# Replicas stagger their background writes

**Status: current.**

Replicas are deterministic, so all of them wrote their segments and checkpoints at the same moment, and a quorum could not hide
the delay. Now each replica does that work in its own time slice.

**Older words on this page,** and what they mean:

- to *cut* an entry: to propose it
- *upkeep*: background maintenance

## The problem

A quorum is meant to hide a slow replica. But ours are deterministic: each seals a segment, writes an index run and
begins a checkpoint at the same entry. A [trace](page-faults-and-deletion-off-the-commit-path.md) of `steady` showed that 30 of its 42 slow spells were
log writes, and that in the longest, all five replicas were writing those files. With a disk each they would all be
slow together too.

## Options

- **As soon as it is due.** What we had.
- **In turns** (95d6200). Time is cut into 10 ms turns by the time of day, one for each slot, and a replica begins a
  step only in its own. It skips the queue while it has no vote, while execution waits, and once 24 MiB of log has
  come since it last caught up, so at high rates the turns give way. An idle log takes no turns either: the simulator
  found seven replicas still flushing ten seconds after the last write (seed 3881; d77c76b).
- **A random delay** needs no clock, but lets two replicas collide. It is what turns become when clocks disagree, so
  we did not build it apart.

`steady`, one run of 10 to 22 s each on a quiet 32-core machine with one disk, p99 / p99.9 in ms:

| | A follower's log write | From an entry's cut to its execution |
|---|---|---|
| As soon as due, two runs | 1.39 / 2.2, 1.45 / 2.7 | 5.17 / 6.4, 5.25 / 7.3 |
| In turns, three runs | 1.11 / 1.6, 1.08 / 1.5, 1.13 / 1.6 | 4.84 / 6.1, 5.09 / 7.8, 4.84 / 5.7 |

The second run of each row had the collector's old pacing.

## Why turns

They take a fifth off the log write's p99 and a third off its p99.9, for twenty lines. Safety doesn't depend on the clock.
The price is that a checkpoint becomes durable about a second later, and that a rebuild waits that second for its last one.
