# Generations replace eras, rivals and proofs

**Status: current.** [The protocol](../docs/protocol.md#generations) has the rules, and [the page on the model](a-model-of-forks.md) says why these. This page is about building them.

## The problem

Up to version 4, a replica inferred a fork from [eras, their starts, two kinds of proof and a file of cold starts](eras.md). Twelve tests of those rules were marked as failing.
Some forks went unnoticed, and lost the real cluster's writes. Others were seen where there was none, and halted a sound cluster. A replica had to guess, because no log said which cold starts it had been through.

## What was built

| Part | Where |
|---|---|
| The verdicts: a replaced disk, a list that admits a standing, the side that yields | `internal/consensus/lineage`, which is pure |
| One screen for every message, and one verdict for each donor | `vsr/generation.go` |
| Dropped tails | `vsr/dropped.go` |
| Halting | `vsr/meeting.go` |

The earlier rules are in files named for version 4. `vsr/hooks_v4.go` turns them off once the log has been upgraded. Most tests of forks run at both versions.

## Choices

**A standing is taken when a peer is accepted, and not when its entries commit.** A pull stages entries for minutes, and a copy outlasts its donors. Had the standing followed the commits, staged entries of one branch could have been committed on the word of another.
The cost is that a replica can depend on a commit which it never held. After a fork it then refuses the other side, although it would lose nothing.

**An idle log records its last commit.** Only a later entry's header shows that a write has committed. So a cluster that took one write after the snapshots, and then lost power, would have heeded the copies, and kept that write only in a file.
Version 4 caught some of these cases by a proof, which was also the source of its false alarms. Now each replica stores the index after an election timeout without commits. That is one sync for each idle spell, and none under load.
We rejected an empty entry for the purpose, which would cost a round of replication.

**The standing's view is always stored.** That adds one sync of the hard state to the first writes after an election. We could skip it when the log implies the standing, but a crash may keep any prefix of a write, and the argument was not worth one sync.

**A side that yields keeps its primary.** If it resigned, two equal sides would each stop hearing a working primary, and both would serve again.

**The generation stands for the log's id.** The standing first added about 16 bytes to every frame. Three tests of thin links then failed: on 30 kB/s, a former primary's acknowledgements no longer fitted.
Shorter ids alone did not help. Now a frame omits the 18 bytes of the log's id, unless it carries the list, so frames are a few bytes shorter than in version 4. With 8 bytes of padding on top, two of the three tests failed again.

**A tie goes to the side with writes.** The model's rule stops both sides if they restarted from the same entry. Three existing tests have an idle copy in that position, and the release lets the real cluster go on in two of them.
So `Base` also records the last write, and a side that has taken none since the fork yields alone.

**A disk from before the upgrade keeps what it cannot compare.** Version 4 may have forked without a trace, and retention may have passed the disk's last record. We first left that case to eras, and the model showed the loss.
Setting the whole disk aside would make it blank, and so cost one of the two faults for nothing. Instead it moves its checkpoints and segments, copies its log, and goes on as a full disk does once it has discarded its state.
A voter that the checkpoint seats is exempt. The cost falls on a sound replica that misses the finalising and a whole retention period: it needs room for both states, until an operator deletes the old one.
On a disk that is over half full the rebuild then waits, and status says why. We chose that over deleting what may be the only copy. We found no sure sign that a version 4 log had never forked: views repeat, and a snapshot of a whole machine keeps its disk's id.

## What failed

- **The first rule for returning unaided** let a replica give way once too few of its members were left on its branch. It passed every existing test unchanged, and the model refuted it: a drill that answers in three slots takes the real disks one after another.
  The second rule also demanded that the other side had begun without this slot. [That failed too](no-replica-changes-branch.md), and now an operator decides.
- **Waiting for any disk that looks replaced** stalled a sound cluster in a prototype, because the watermark's half of an id can change. Only the lasting half is compared. Of the simulator's first 1,000 seeds, six reach the wait, each on a disk that had forgotten.
- **A blank replica ignored a delayed roll call,** whose sender thought that the slot knew its generations. Two scripts no longer reached the race that they test. A roll call now always carries the list.
- **A blank replica fell back to eras** while it pulled the entries from before an upgrade, and crashed (seed 488). The switch now goes one way.
- **A decoder that reused the encoder's arithmetic** gave every sender the wrong generation. A rule that ignores the head of a log which lacks our commits then ignored a better log. That rule now needs the peer's list to be known.

An independent check on real processes then found three more faults, none of which lost a byte. Each now has a test.

- **A copy that only dialled the real addresses changed the real primary about once a second.** The protocol ignored it, but the failure detector took its beacons for those of the real peer in its slot.
  Now only the protocol sees a stranger's frames. Status also named those slots as the other branch, which invited setting real disks aside. It now says that second machines run there.
- **Replicas of a lost branch blocked the next restart,** if they were more than f, because they counted as silent. A forked slot that answers no longer does, unless its side serves or has a quorum.
- **An upgrade that was rehearsed on a copy took a version 4 cluster over.** One real replica joined the copy, and at the next cold start the others set their state aside on its word, again and again.
  Now a quorum of disks from before the upgrade keeps its log, unless a later log is serving, and the cold start waits for an operator. So does a sound cluster whose snapshots and absent members make up such a quorum.

## What remains

- A copy can still take a replica that has nothing to compare, or halt a cluster from before the upgrade. [No rule can close that](no-replica-changes-branch.md#what-no-rule-can-close).
- A replica that has missed more than 1,024 cold starts looks forked, and awaits an operator.
- A peer's word that a slot was removed names no generation. So a serving copy that has removed a slot can stop that slot's real process, while the process has no primary. Its data stays.
- The simulator's seeds stop at the first lost write. Forks are tested in `internal/replica`, in the command's scripts and by the outside checker.
