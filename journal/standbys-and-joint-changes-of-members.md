# A standby is swapped in by an ordinary change of members, on joint quorums

**Status: current.**

## The problem

A rebuild runs at the speed of its link. At 2 TB and 1 Gbit/s the cluster is still one voter short for about five hours, and a replica must not vote
before it holds everything. The members were also fixed at the founding, so a replica could not move to another address without restarts.

## The decision

The roster names members and standbys (39a6c0b). One entry promotes two, demotes two or swaps one for one, and quorums are joint until it has committed (e4e15b2).
The swap after a wipe is that same entry, appended by the primary itself. [The documentation](../docs/membership.md) has the rules. An independent review designed them in the
specification before any code was written.

| Option | Why not |
|---|---|
| Let a replica vote once it has the recent log, and copy history later | It cannot recognise old retries, so it could not lead. It also breaks P3 as written. |
| One replica at a time, as in Raft | A swap would pass through an even size, at which losing one site can stall the cluster. |
| A new epoch that stops writes until the new group has the state, as in the paper | The stop would last as long as the copy. |
| Members in a store of their own, or in the cluster file | Two copies can disagree. That has broken upgrades of etcd. |

The options were judged by argument and by other systems' reports. Only the chosen design was built.

## Smaller decisions

- **No new setting for the automatic swap.** `vacate` already says how long a silent replica keeps its seat. A poll now says whether its sender's disk is blank, and that tells a wipe from a restart.
- **Addresses are part of the settings,** and not an entry of a new kind. Settings are already a compare-and-set that reaches the primary from any replica and is in every checkpoint, and no settings entry can hold a roster.
- **The founders' addresses stay out of the log.** Behind a proxy or NAT, each replica's file may rightly give another address for the same peer. A cluster that never runs `member add` or `member set` dials just what it did before.
- **Beacons carry the addresses to a replica that is behind.** Otherwise a straggler could need the log to find the new members, and the new members to get the log. The script `straggler-finds-new-members` stalls without this.
- **Old segments are released by the membership of the most advanced peer.** The review asked for the replica's own joint quorum. But a replica that copies is far behind, and its own log may show members that were replaced long ago.
- **The rule on sites forbids gaining a majority, and not having one.** Otherwise a cluster in one site could never swap.

## What the model showed

The model allowed a removal only at a moment when every remaining replica was a voter that held the change. The primary cannot know of such a moment: it collects acknowledgements one by one, and a replica may
restart after giving its own. So the model now remembers an acknowledgement. Every run that held still holds, up to 128 million states. One mutant that used to survive, `members-retire-on-copy`, now loses a write in 14 steps.
So the acknowledgement must come from a voter, and the weaker model had hidden that.

## What the lab showed

These runs were at 8,000 transfers a second and at most 300 MB, on a machine with several times more work than cores. None lost a write or broke a promise.

| Scenario | Five vote again after | Longest gap (target: 100 ms) |
|---|---|---|
| `standby` | 0.5 s | 26 ms |
| `standby-site-fire` | 3.2 s, of which 3 s is `vacate` | 125 ms, which includes an election |
| `membership` | | 68 ms, across the changes with no faults |

One run of `standby` at 120,000 a second and 1.5 GB swapped in 1.2 s, and three voters then carried the load. It was stopped before its recording had been checked.

## What is left

- A removal must wait until every standby that stays has finished copying, which can take hours.
- A standby that wins an election hands over at once, which costs one more election. In the simulator that is common after a partition heals.
- A cluster that is salvaged keeps its members and standbys, so all of them must run before `init`.
