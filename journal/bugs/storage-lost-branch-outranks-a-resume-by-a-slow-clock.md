# A lost branch that had a resume of its own outranks the cluster's, if the clocks were set back between the two

**Status: open.**

**How it showed.** It is what remains of [the fix for lost branches](storage-lost-branch-disrupts-the-cluster.md), and needs all of these:

- a cold start that has [already lost acknowledged writes](../../docs/guarantees.md#a-cold-start-without-every-machine);
- among the lost entries, an earlier roll call that also went without some disk;
- a clock that showed a later time at that earlier call than at the later one, or one that was far ahead at a call before the fork, since eras then count on from there;
- a replica that returns with the lost entries.

The five cases on that page can then happen as before, including the loss of a write since the resume.

**The cause.** Neither call knew of the other, so only the clocks order their [eras](../../docs/protocol.md#eras).

**Why it is not fixed.** The two branches are symmetrical. Each went on from a shared prefix without the other's disks, and each acknowledged writes. The disks would be the same
if the calls had come in the other order with correct clocks, so no rule can choose rightly in both histories. A stall would be right in both, but needs proof of the fork,
which a branch with a trimmed log cannot give.

**The test,** expected to fail, is `TestTheLatestResumeOutranksThoseOfTheLostBranchWhateverTheClocksSay` in `internal/replica`.

**Until then,** check the clocks before a `resume`. If they were wrong, move away the data of each replica that it went without, keep that data, and start the replica empty.
