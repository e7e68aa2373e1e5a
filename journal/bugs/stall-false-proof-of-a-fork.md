# A replaced machine completed a false proof of a fork, which spread and halted a sound cluster

**Status: fixed.** The fix is [generations](../generations.md), from cluster version 5. Version 5 seeks no proofs. Two replicas have forked only if neither's generations admit the other's commits, which no sound cluster can show. `TestADiskThatItsCopyReplacedDoesNotHaltTheCluster` passes.
The rest of this page describes version 4, which keeps the bug until its upgrade is finalised.

**How it showed.** An independent check of [the proofs by a quorum](storage-second-cluster-outranks-the-real-one.md) found it on real processes, with no second cluster and never more than two faulty members.
Two voters, V and Z, are cut off, and a blank machine takes Z's slot. The primary, W, is then cut off too, and V and W are swapped for standbys. Z's successor stops, and the network heals.
In six runs of six the primary resigned, and four voters elected nobody until an operator stopped Z. If the successor kept running, V set its data aside up to 11 times in a minute, and logged that the cluster had lost writes. None was lost.

**The cause.** V's roster still seated Z. So V took itself, W and Z for a quorum of voters that lacked the primary's commit, although W's log held the entries that had unseated Z.
V passed its proof on to W and Z. They then copied nothing, and so stayed a quorum of disks that objected to the primary. A blank V copied Z's log, and took the proof back from Z.

The other proof had the same fault, which a test in virtual time showed. It counted the holders of a write by slot, and so counted a replaced disk that had stored the write.
Our tests had brought back former members and old images, but no replaced machine.

**The fix** is in `internal/consensus/vsr/othermembers_v4.go`.

- A survey's proof counts no voter that holds an entry which the asker lacks. The first commit beyond the asker's log needs a quorum of the asker's roster, so a quorum that holds nothing beyond that log does prove a fork.
- A disk counts as a holder only if no roster of the log names another disk in its slot, as in a roll call.
- Proofs are no longer passed on, and `Report` has lost that field. A replica still stores its own proof.

**The tests** are `TestAReplacedVoterDoesNotCompleteTheProofOfAFork` and `TestAReplacedDiskDoesNotCompleteTheProofOfAFork`, in `internal/replica/false_proof_test.go`. Both failed before.

**The cost.** Copies of a majority of the machines can again replace a real cluster's writes in two cases, which [that bug's page](storage-second-cluster-outranks-the-real-one.md) lists.
A voter that would have made a false proof waits up to two election timeouts before it pulls.

**What remains.** Without a watermark, nothing tells a disk from a copy of it. Suppose that a copy takes a machine's seat, and that the original runs again and stores a primary's last write, which never commits.
The cluster then changes its members without that write's holders. If those holders restart and return together, they look like a quorum that stored the write, and halt the cluster until the original is stopped.
They see exactly what a real cluster sees when it meets its copies after a power cut. `TestADiskThatItsCopyReplacedDoesNotHaltTheCluster` is expected to fail. Erase a machine once its disk has been copied to another.

One attempt had a replica with a quorum's proof keep its data, but not object. That ended this halt. But the copies in a real fork then went on taking writes, with no notice in their status, and nine tests failed. It was not kept.
