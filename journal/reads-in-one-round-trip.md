# Reads in one round trip

**Status: current.**

## The problem

A read went to the primary, which asked a quorum whether it was still the primary, and replied. A replica had one such request in flight, so a read
also waited for the request before it. Then a peer had to confirm the state. In `floor` the three sites' medians were 7.9, 11 and 39 ms, where the round trips are 2, 2 and 12.

The rule also stood in the way of followers that count quorums. Such a follower acknowledges a write before the primary's commit number covers it, and a prototype served stale reads that way.

## The rule

The replica that has the read asks the voters where their stored logs end. It may serve the read at any committed index that is at or after the heads of a quorum, by the roster at that index.
Had a later entry committed before the read began, a quorum of the same roster would have stored that entry, and one of them would have replied with a later head.

| Option | Why not |
|---|---|
| A lease | Safety would rest on clocks. |
| The primary answers with its head | Safe, but a follower still needs two round trips. |
| Count only the replies of one view | Our first guess. The model shows that views do not matter: a stored entry that has committed stays, in every view. |
| Wait for the highest head of the first quorum | A deposed primary's head may never commit. Any quorum will do, so the rule takes whichever is passed first. |
| Ask only the voters | A follower that reaches only its primary can write, and could no longer read. After a heartbeat interval it has the primary ask for it. |

Rounds overlap, and are spaced like forwarded writes. A voter that the last quorum did not need is asked only every 4 ms.

## The model

The runs `reads-*` add one read to `spec/ledgerlog.m`. They hold in up to 47 million states, with elections, roll calls, wipes, old images, seats and changes of members.
A stale read follows in 6 or 7 steps if a standby counts, if a voter replies with its commit number, or if any process counts.

We expected two more mutants to fail, and they held. Counting a voter whatever its incarnation, or a seated process that has no vote yet, is harmless while the other check stays.
The code keeps both, because the model has no two live processes on one slot.

## Absent ids

A look-up that finds nothing waits for [a peer's search](bugs/protocol-flipped-bit-gives-wrong-receipt.md#a-peer-confirms-absence), which was a second round trip in the far site.
There the search now begins at once, and the peer is asked during the round. The records that arrive meanwhile are then read one by one, without the index, so no peer need repeat that part.

| Option | Why not |
|---|---|
| Send the ids with the round | Every id would cross the links, found or not. |
| The peer searches once it has executed its own head | That head may be before the read's index, and then a second request is needed. |
| Search early everywhere | It takes a second job, and many more ids look absent, because their writes are in flight. With a peer in the same site it saves a fraction of a millisecond. |

A read of an account that does not exist still takes the second round trip.

## What each change gains

These are three alternating runs on `floor`'s links, at 1,000 transfers and 500 reads a second. The whole lab had two cores of a very busy machine, so compare a read with a write of the same run.
Each cell is the median read less the median write, in milliseconds.

| Build | East | West | South |
|---|---|---|---|
| Balances, before (39bb95da) | +3.6, +4.5, +4.0 | +6.8, +10.8, +10.7 | +28.2, +28.8, +26.1 |
| With quorum reads (7bf59e5e) | −0.2, −1.3, −0.5 | −0.2, −1.4, −0.9 | +11.1, +10.9, +10.8 |
| Later, with hashes sent unasked, and writes answered by followers (dec25f9e) | +1.0, +0.4, +0.8 | −0.6, −1.3, −0.7 | −3.3, −1.8, −2.4 |
| Absent ids in that build, without the early search | +2.8, +2.4, +2.3 | +0.3, +0.3, 0.0 | +14.7, +15.0, +13.7 |
| With the early search | +2.9, +2.4, +1.3 | −0.3, +0.4, +0.2 | −2.2, −1.9, −1.5 |

Quorum reads alone left the far site two round trips, because it still had to ask for a peer's hash.

At the reference load, a read's median is below a write's in every site. These are milliseconds, and both hosts were busy:

| Read, write | East | West | South |
|---|---|---|---|
| 16 cores, data in memory | 6.4, 6.6 | 6.6, 7.6 | 17.7, 18.8 |
| 32 cores, on disk | 7.7, 10.3 | 7.6, 11.6 | 18.4, 22.8 |
| The same again | 5.4, 7.4 | 5.3, 8.3 | 16.3, 19.3 |

Without batching and syncs, a read in the primary's site only ties with a write, and loses when processors are short. That follows from the rule: the far voter's head names the entry that left the primary
together with the question, and the read waits for that entry as its writer does. It then takes a job of its own.

## What went wrong

- The first rounds of a burst took 4 ms too long, because no voter had yet been found quickest, and so all counted as spares.
- The simulator found a stale answer soon after the early search was built. We had assumed that only "absent" can change. But an account may be opened with an id that is "expired", and an old hold may end.
  Now only retained records and absences are brought up to date, and anything else is searched for again.
- Seed 2116 found another. A search that had ended waited for its round, the replica's state came into doubt meanwhile, and the answer was still given. The state is now checked as an answer is released.
