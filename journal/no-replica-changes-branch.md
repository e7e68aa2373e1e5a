# No replica changes branch by itself

**Status: current.** [The guarantees](../docs/guarantees.md#when-two-branches-meet) say what is promised when two branches meet.

## The problem

A replica whose commits a `resume` had lost used to set its data aside, and rejoin. [The outside checker](checks/outside-check-of-version-5.md) showed a running copy taking two real members by that rule.
They served the copy's ledger at the real addresses, and acknowledged at least 50 writes that the real log never got.

The model had passed the rule, because we had asked it the wrong question. Its property said that a copy takes at most a minority, so that the real cluster survives. But any one replica answers clients.
The new property, `DEFECTED`, says that no replica serves a copy while the branch that it left goes on.

## The options

| Rule | Result |
|---|---|
| Give way to a cold start that went without this slot, as built | Fails in 12 steps (`meeting-g5-left-out-gives-way`). |
| The same, unless the replica has heard a primary of its own since that cold start | It would have passed the checker's run. It fails in 12 steps on a member that went down before the copy began, even with a perfect clock (`meeting-g5-absent-gives-way`). |
| Let only a disk that was never seated start again, since it has promised nothing | Fails in 13 steps: a member is exposed for the whole of its rebuild (`meeting-g5-unseated-gives-way`). |
| Give way only to an operator's `resume` | Not modelled. A restore drill on three machines begins with the same command. |
| **Never give way** | Holds. |

No other rule can work. Take a replica that returns after a `resume` has lost its writes. Now let the machines that resumed be copies, whose originals run on out of its reach.
The replica has the same disk and gets the same messages in both histories.

## The cost

A replica that returns with writes which the cluster has lost waits for `ledgerlog set-aside`, and is one faulty member until then. Status, the log and `LedgerlogForked` say so. Those writes need an operator anyway.

P5 is as before wherever no write was lost: the deleted rule ran only after a fork. A replica that a harmless `resume` went without still rejoins by itself.

## Two more ways in, both closed

**Version 4 had the same rule.** With the new build and no finalising, both strays set their data aside and joined the copy, upgraded or not.
A replica with proof of a fork now exits, and names the command. It does not stay up as at version 5, because under [eras](eras.md) a lingering lost branch caused several bugs.
It still sets its data aside by itself if nothing can be compared, since a sound replica can be in that position. A process of 21020fdc keeps the old rule.

**A blank member served a copy although the real cluster was dialling it.** It ignored the real frames, and asked for their sender's branch at the slot's address, where the copy answered.
So neither side learned of the other. In a test it served from 0.4 s until the test ended at 70 s, with no notice anywhere. We had believed that it served only "until the two sides hear each other".
A stranger is now asked on its own connection, whatever it sent. In the same test the member never serves, the copy stops, and the real primary reports the fork.

## The copy must still stop

With the rule deleted, seed 8101 lost no write, but still failed `both-serve`. The two members had lost their votes, and only a voter spoke for its side, so the copy took them for a lost branch and went on.
Now any replica reports that it hears a primary of its generation. The model already takes reports from any machine, when it checks that no copy halts the real cluster.
If the members hear no real primary either, the copy goes on, as a cluster must after a `resume`.

## A watermark is evidence too

This page used to say that no rule can keep a blank replica from a copy. That was wrong for a replica whose watermark has outlived its data: the watermark names a commit that the copy lacks, and only cold starts looked at it.
From version 5 the watermark also names that commit's generation, and a disk without history heeds no log whose list does not admit the commit. The model holds in 5.3 million states (`meeting-watermarks-2`), and fails in 7 steps without the rule. A run with three entries did not finish.

The first form also ignored such a peer's polls and reports. It changed 16 of 285 seeds, none of which has a fork, because a peer may merely be behind. Now the rule only stops the replica from following.
The cost falls on a wiped replica of a branch that has really been lost: it waits until its watermark is moved aside, as `ledgerlog set-aside` already asked. Status says so.
The outside checker's `lost-branch` expected that replica to rejoin by itself, and failed with seed 8107. The replica sees just what one sees that reaches only a copy, so the episode now demands the wait.

## What no rule can close

Each row has two histories that give a replica the same disk and the same messages.

| Harm | The history in which the same act is required | By |
|---|---|---|
| A blank replica that hears only a copy joins it, unless a watermark of version 5 names a later commit. | The copy is the only cluster, and this is its wiped member. | P5 |
| So does one that holds nothing later than the snapshots. | It lost its seat, and the cluster then had a power cut. | P5 |
| So does a disk of version 4 that the copy's retention has passed. | It missed the finalising and a retention period. | P5 |
| A cluster at version 4 stops for an upgraded copy. | It is itself the copy, and the other side has run on and been upgraded. | At most one side serves |
| Two sides that were upgraded apart both stop. | The same, with either as the copy. | The same |

The last three rest on what version 4 stores. Its log keeps no list of cold starts, and until finalising we may store nothing else.
The file `cold-starts` could tell some of those cases apart, but it is only a hint, and [has condemned sound replicas](bugs/stall-stale-cold-start-condemns-a-sound-replica.md). A rebuild from a checkpoint does not restore that file, so the absence of a cold start from it proves nothing. A wrong verdict would let a copy take payments. A halt loses nothing, and ends when the copy is stopped.
The side that dials could yield instead, since a copy usually dials the real addresses. Then one old snapshot at a member's address could halt an upgraded cluster, for ever after the upgrade.
The model had the fourth and fifth rows, until version 4 was retired (`meeting-v4-g4-ignores-version`, `meeting-v4-needs-proof`). The third is only argued.
`TestAMemberJoinsACopyOnlyIfItKnowsOfNoCommitSinceTheSnapshots` has both sides of the first two rows. `TestAnUpgradedCopyHaltsTheRealClusterOnlyIfItBeganAtVersion4` has the fourth, its mirror, and a copy from just after the upgrade.

In the third row the replica keeps its old state, so on a disk that is over half full its rebuild waits for an operator. That stays: the other choice is to delete what may be the only copy of some writes.
An incarnation that has a seat in both logs would suggest that no cold start lies between them. We did not build on that, because the rolling upgrade and every later restart end those incarnations.

## The tests

`TestACopyTakesNoMemberThatReachesOnlyTheCopy` has four histories of the member, and all four failed before the change.
The checker's `copy-meets` met the case only with one draw in four, and a short `vacate`. It now ends with the worst case for every seed.

| The checker, on a very busy machine | Build | Acknowledged writes | Result |
|---|---|---|---|
| Seed 8102, the new `copy-meets` | d13fc58e | 20,123 | 174 reports of `lost-write`, and 13 other rules |
| `-every -seed 8101` | The rule deleted at version 5 | 136,991 | No loss. `both-serve` twice, and `status` once |
| The same | All the changes above | 140,288 | Passed |
| Seeds 8102 and 8103, `copy-meets` and `lost-branch` | The same | 20,990 and 15,011 | Passed |

One `both-serve` was our mistake in the new worst case, where the copy cannot know of the real cluster. That case no longer demands a stop.
The `status` report was a false alarm, and the checker can still raise it: two samples 0.5 s apart fell in two separate elections, each too short to show as a gap in the commits.
