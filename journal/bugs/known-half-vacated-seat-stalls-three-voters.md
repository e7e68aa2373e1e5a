# Three running voters elect no primary, if two replicas fail just as the third one's seat is being vacated

**Status: open.** No fix is possible that keeps the other promises.

**How it shows.** Replica 4 has been silent to all for a minute. The entry that vacates its seat reaches only replica 1. Replica 4 wakes, and 0 and 2 fail. Replicas 1, 3 and 4 stall until those two
are back, or until an operator acts.

**Cause.** A replica that holds the vacancy no longer counts 4 as a voter, although that entry may never commit.

**What was tried.** The known design counts 4 by the earlier roster while the vacancy is not known to have committed, and opens the new view by seating 4 again. In the specification it loses a write in 12 steps,
with one old image among three replicas (the run `undoes-vacancy`). With five replicas the story is this:

1. The vacancy did reach 2, and committed. Only 0 and 2 know that. To 1, 3 and 4, this run is the same as the one above.
2. Replicas 1, 3 and 4 elect a primary, and commit a write.
3. The disks of 1 and 3 go back to old images, which is within the budget, and the power fails.
4. The log of 0 does not list 4, so 0, 1, 2 and 3 are a complete roll call. None of them holds the write.

**What was tried next.** The half-way state can be removed altogether: the silent replica keeps its seat and its vote, and an entry only excuses it from roll calls. Replicas 1, 3 and 4 can then always elect.
The specification has that design as `EXCUSED`. It begins with every disk already knowing of the excuse, so it stands for any number of rounds by which they might agree on that.

| Run | Assumes | Result |
|---|---|---|
| `excused-voter` | Two disks forget, and any number of replicas are silent, as the guarantees allow. | **A write is lost** in 15 steps: the excused replica and two others commit it, those two forget, and a call goes without the first. |
| `waits-not-for-a-sleeper` | The same, and all four other members answer with history. | **A write is lost** in 15 steps. |
| `waits-not-beside-one-image` | Only one disk goes back, and none is wiped. | It holds. |
| `excused-voter-no-images` | No disk goes back unnoticed. | It holds. |
| `excused-voter-is-faulty` | The silent replica is one of the two faults. | It holds. |

So a replica that a cold start does not await (promise A3) cannot also count toward a quorum, unless P1 is weakened. That would trade a stall for a lost write.

A third design vacates in two entries, of which the first can be undone. It would pass the test below, which holds back only the first entry. But the same stall would follow the second entry, so it was not built.

**Why no other design helps.** The guarantees say that a cold start does not await a replica that was silent for a minute. From the moment at which any disk stops awaiting 4, no quorum may rely on 4's copy,
by steps 3 and 4. Replica 4 is silent and cannot be told, so the others must refuse its vote, and must begin to do so *before* that moment. Further rounds of messages only move the time at which they begin.
So there is always a time at which a replica that wakes is no voter until a quorum has seated it again. Until then it counts as faulty, and with 0 and 2 that makes three.

The stall could be removed only by never vacating a silent seat, so that every dead machine would block every later cold start, or by risking that write.

[A roll call of incumbents](../incumbents-finish-a-roll-call.md) does not help either. It could prove that 1, 3 and 4 hold every commit. But its entry would then rest on 4's copy, and steps 3 and 4 would lose it.

An operator chooses the balance with [`vacate`](../../docs/configuration.md#protocol): until it has passed, a silent replica keeps its vote, and a cold start awaits it.

**What has changed.** A seat is now vacated [only if no replica hears its holder](protocol-one-faulty-primary-stalls-for-ever.md), so broken links to the primary no longer lead here.

**Test.** `TestThreeVotersElectAPrimaryDespiteAHalfVacatedSeat` is expected to fail. The script `half-vacated` checks that the stall is safe, that status names whom it awaits, and that it ends when they return.
