# A standby that lost its disk just as it was promoted could stall the cluster for good

**Status: fixed.**

**How it showed.** An independent review let standbys forget in the simulator without charging that to the fault budget, as the promises allow. Two of five members were blank. An operator swapped a third, sound member
for a standby, which was wiped at about that moment. The three sound members held every write, but the cluster never ran again. Only a salvage would have helped.

**The cause.** A change of members takes effect when it is appended, and from then on needs a quorum of the new members too. The primary counted the standby toward that quorum, because the standby had answered within the last election timeout.
Without it, only two of the new members had history. The entry could not commit. Nor could it be undone, since after a restart nobody can tell that it has not committed.

**The fix.** The members that stay, and answer, must be a majority of the new members by themselves. Otherwise the primary refuses the change, and names the members to swap out first.
The primary's own swaps always pass, because they demote a member that does not answer. The rule only refuses more changes, so the specification stands as it is.

**Why the tests missed it.** The simulator charged a standby's wipe to the same budget as a member's.

**The test** is the script `change-rests-on-no-standby`. The script `straggler-finds-new-members` made such a swap among three members, and now has five.

**The cost.** While as many members are down as may be, an operator can swap out only one of those, and can't grow the cluster. There is one new reason for a refusal, which an earlier build shows as a number.

**The limit.** From the moment of the change, the standby is a member. If it fails, and so do two more of the new five that were answering until then, that is three faulty members, whether or not the change has committed.

**Review.** It held in an independent review. No step of a runbook is refused: a swap of a dead member always passes, also with a whole site down, and so does growth from three or five members that all answer.
