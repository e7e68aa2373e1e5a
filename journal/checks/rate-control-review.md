# A review of the rebuild's rate control, and of the catch-up throttle

**Status: current.**

This review covers two controllers. One sets the rate of a rebuild's copy. The other slows the primary while a returning replica
catches up. The review found no way to install wrong data, but several ways to be slow, and it led to a simpler controller for the
copy.

**Older words on this page,** and what they mean:

- *courtesy*, or the primary's *rest*: the catch-up throttle
- the *floor*: a copy's minimum rate
- the *knee*: the rate at which a queue last appeared
- the *throttle*: the rebuild's rate control

`replica/courtesy.go` is now `internal/replica/flow/catchup.go`, and the model is in `internal/replica/rebuild/rate/scheduler_test.go`.

---

Nobody but its author had read the latest throttle, or `replica/courtesy.go`, and the simulator never reached the latter. We read them for
copies that crawl, queues that stand and rests that don't end. We found no way to install wrong data. Each hole below has a test that fails on
`3c11b95`, but for the jittery link, whose test needs the new measure. The fixes are `7aa8a06`, `1658882` and `353f58e`.

## The copy

Shares of the link are from the model in `throttle_test.go`.

| Hole | What it cost | Now |
|---|---|---|
| The floor followed the log's best rate of the last minutes, so any burst turned the throttle off. | A full queue for 30 s and more after a burst of 5 s | It stays up only while the primary says that it rests. |
| A queue that the floor had kept full was in time mistaken for the path's own delay. | A full queue for good | Where the path seems longer and less arrives than is asked, the rate is cut below what arrives. |
| A route that grew longer was mistaken for a queue. | Up to a minute at the floor | Ten seconds |
| With three donors, stalls of 60 ms cut faster than the rate grew. | 64% of the link | 96% |
| Far donors waited for a near one whose own commits were suffering. | The floor, while that lasted | They take over. |
| After one busy spell, the near donor never got the work back. | Two thirds of the copy between sites | It has it again within half a minute. |
| A donor took a stall of 0.7 s for its disk's speed. | 17 of the next 20 s | Under 5 |
| In an idle cluster, no follower was ever too slow. | No end in sight at 3 kB/s | The primary joins in below half the floor. |
| A donor ignored a new rate if the last request was a second old. | Slow flows stayed slow. | It obeys. |
| A flow with a sliver of the rate was given large entries, which were then fetched twice. | Over 16 seeds, 46 to 85 s and up to 15% more bytes | 37 to 53 s, and up to 9% |

## The rest

| Hole | Now |
|---|---|
| The documents promised three minutes in half an hour. The budget refilled as it was spent, and allowed 5 min 18 s. | It is counted over the last half hour, and only while writes are held back. |
| It went on for a replica that had caught up, but could not be seated. | It ends after six seconds of that. |
| A primary that had itself been away took every slow voter for one that had returned. | It ignores silence while it hears no quorum. |
| Jitter on a link passed for a shortage of processors, and allowed sixteen times the rest. | Its own ticks must be unsteady too. In `crowd` they were off by 3 to 6 ms under load, and by 0.7 to 1.8 otherwise. |

Its period now shrinks with a short election timeout, and a tenth of the simulator's runs end with a straggler. Writes wait for the rest in 2% of
seeds, and a mutant that rests for ever is caught. `hostile/crowd`, once before and once after on each of six eight-core machines, kept every promise: the
restarted replica voted after 29 to 49 s before, and 26 to 46 s after. Goodput varied too much to compare; the worst phase was 36,000/s before, and 16,000/s after.

## A simpler throttle

It had three answers to noise: take back growth, wait in proportion to the jitter, and undo a cut that turned out needless. It now waits before a cut unless the delay is
plainly a queue, and undoes nothing. Slowing for latency and for the receiver's disk became one rule. [docs/rebuild.md](../../docs/rebuild.md#how-fast) has it in four
rows. It is not much shorter, since the holes added rules too. With fewer false cuts, a cut can be 5% instead of 8.

| The model: link used; queue at p99, ms | Before | After |
|---|---|---|
| 1 Gbit/s, one near donor | 95%; 0.8 | 97%; 0.8 |
| The same, busy | 93%; 3.5 | 95%; 3.4 |
| 100 Mbit/s, three donors | 97%; 0.8 | 98%; 0.8 |
| 10 Gbit/s, one busy donor | 90%; 1.5 | 95%; 2.2 |
| 1 Gbit/s, 80 ms, three donors | 90%; 10 | 96%; 4.4 |
| The same, busy | 92%; 12 | 92%; 12 |
| 10 Gbit/s, 80 ms, three donors: 8 MiB of each is all that may be asked | 24% | 24% |

We also tried a throttle with no knee, whose growth doubled while the path was clear and which stepped back at every delay. It used 99% of a quiet link, and 59% of
a busy one. Waiting before every cut raised the quiet link's queue to 1.1 ms.

On five separate machines, alternating, unchecked:

| Seconds to the vote | Before | `1658882` | Waiting on every unsteady path too. **Kept.** |
|---|---|---|---|
| 1 Gbit/s, 2 GB, 120,000/s | 21.9, 19.8, 22.1 | 21.7, 19.9, 21.9 | |
| 400 Mbit/s and 80 ms, 30,000/s, history growing from run to run | 28.2, 29.2, 35.8 | **34.0, 37.4, 37.2** | |
| The same with 0.9 GB retained | 27.5, 25.5, 26.1 | 28.1, 26.4 | 25.6, 25.6 |

The model had not shown that loss on the long link. We put it down to real noise passing for a growing queue more often than the model's does.

In the lab, `rebuild` with 2 GB and 10,000 transfers a second ran twelve times each way, alternating, on six eight-core machines, unchecked. The two builds
differed only in the copying. The median time was 19.0 s before and 18.6 after; the worst, 20.5 and **27.0**, which we did not trace. In the primary's site p99 rose by a median of 1.6 times
in both, which misses its target: those machines are too small for five replicas.

**Two full-size runs missed the p99 target too,** on 22 cores of a machine that had much other work. They voted after 36.3 s (checked) and 37.3 s. In the primary's site p99 went from 7.9 to 10.4 ms
and from 9.2 to 14.7, with worst seconds of 35 and 54. We have no run of the old code beside them, and none on a quiet machine.

## Left

- On a long link, TCP's slow start passes for a slow donor, and costs a copy's first few seconds.
- A floor above the link's capacity still fills the link's queue. That is what a floor is for.
- The two queues in `internal/server/node` stay apart. One wakes a goroutine of its own, and the other is run by whoever finds it idle; they share a slice and a lock, and nothing else.
