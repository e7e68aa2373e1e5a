# Eras, rivals and proofs

**Status: superseded.** Up to cluster version 4 these rules found a fork. [Generations](generations.md) replaced them, and they now serve only a cluster whose upgrade is not finalised.
The code is in the files named for version 4. This is how the protocol's page described them at 21020fdc.

A short call that goes on from an old image forks the log, and so can a call in which a blank replica stands in. The lost branch may be the longer, and may have had more elections.
So a call that lacks the history of any member or standby, listed or not, skips to a new **era**, which is a range of 100,000 views. The era is above that of the caller's log, and is otherwise the number of
seconds since 2020, in case the lost branch has begun eras too. Any higher view is safe, so no promise rests on that clock. The cluster's branch then has the better log, and three rules follow.

- A commit of an earlier era, at an index that the caller has committed in a later era, is on a lost branch. It does not hold up a roll call.
- A replica that knows of a commit in some era copies entries and checkpoints only from peers whose logs have reached that era.
- If no commit of the new era is known, and a disk with history shows a commit that the log lacks, the replica pulls that commit. The call has then lost nothing.

Within the fault budget all commits are on one branch. The first and third rules then never apply, and the second only narrows the choice of donors.

A replica that returns from the lost branch finds that the primary has committed an entry which contradicts
its own committed entries. It then stops acknowledging. If that primary keeps its office for four more election timeouts, it has a quorum without this replica. Only then does the replica
[set its data aside](../docs/runbooks.md#a-replica-has-set-its-data-aside) and start blank, which to the protocol is a wipe. Any other peer that contradicts a replica may itself be on the lost
branch, whatever its view or the length of its log, so the replica only stops copying from it.

If every machine was restored from an image, no era begins, and both branches may use the same view. A primary has made every entry of its view, so a log that ends before a commit of that view is a contradiction too.
A replica offers no entries and no checkpoint while its primary contradicts it. And a replica that has a primary copies none from a peer that has no vote and has not matched its primary's log, unless no data has come for five seconds.
Each replica also stores the index and the time of every cold start's opening entry, in the file `cold-starts`. Times never fall along a log, so an opening that is later than a replica's last commit, at no higher an index, is a contradiction that outlasts retention.
A disk can keep the record of a branch that it has left, so a record counts only if more than f peers, and at least two, have it. Known bugs remain if [too few peers have a true record](bugs/stall-lost-branch-without-an-era-lingers.md), or [that many have a stale one](bugs/stall-stale-cold-start-condemns-a-sound-replica.md).

[Old machines](../docs/protocol.md#old-machines) that start a second cluster begin an era too, but the real cluster still has a quorum of its own. So a voter that has committed more than a primary which contradicts it
treats that primary as failed, and a quorum of such voters elects another. And no roll call goes on while a quorum of disks holds a longer branch of an earlier era.
If the real cluster's replicas have restarted, they have no votes. A quorum of them then **object** in their polls, and the other side has no primary until an operator stops one side.
So a replica does not give way while its silent members could complete such a quorum. And a voter that would give way to a later era, or to a rival, first gives up its seat, so that it can object. So does any other, unless an entry that it fetches from the primary shows that the primary holds all its writes.
If no era proves the fork, a primary that has outlasted a contradiction does, and the members that have not joined that primary count toward the objecting quorum.

A primary with other members is contradicted by two more proofs, which need a quorum of the replica's own members. One is that such a quorum of voters still lacks the primary's commit: a voter that has missed an election asks before it pulls.
The other is that the primary has replaced a write which such a quorum stored in the write's own view. A replica waits two election timeouts at most for the members that could complete either proof.
If the primary's log comes as a checkpoint, the replica seeks that write among the checkpoint's records. It stores either proof in its hard state, until its branch commits in a later view. It takes no proof from a peer, because a false one would spread.
A replaced machine must not complete a proof. So the first counts no voter that holds an entry which the asker lacks, and the second no disk that a roster shows as replaced.
It is a known bug that [a disk whose own copy has replaced it](bugs/stall-false-proof-of-a-fork.md) still counts, and another that [some forks are never proven](bugs/storage-second-cluster-outranks-the-real-one.md).

Retention may leave nothing to compare. So each replica stores the point after which each era began. Every report has the last eight points, and any older ones that the asker needs. A commit of an earlier era beyond
such a point is a contradiction too. And since a disk does not show that its last entries had committed, a replica lists the operations of any entries that a later era replaces in a file.
An earlier build or damage can leave gaps in the list. If no peer remembers where a replica's era ended, and a checkpoint retains none of the replica's records, the replica sets its data aside as a precaution. It does not while a cold start has too few other disks with history.

If both branches have begun eras, only the clocks have numbered them, so the numbers must not decide. The stored points prove that case: one log has an era that the other has skipped, or has begun with another entry. Such branches are **rivals**.

- No replica copies from a rival. A replica that is blank, or from before the fork, copies from neither side until it has a primary.
- A roll call takes a rival's disk for a blank one. It goes on only if a quorum of the members answer with the caller's branch, and no rival has a quorum of its own. Otherwise an operator chooses.
- A peer that has eight points or more, none of which reaches back to a replica's era, may be a rival. If a quorum of the members may still hold that era, the replica copies from such a peer only once some peer of a later era votes.
- Each stored point has a checksum. One that fails it counts as missing, so a flipped bit makes no rival.
