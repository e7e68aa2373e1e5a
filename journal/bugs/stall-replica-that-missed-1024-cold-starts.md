# A sound replica that has missed 1,024 cold starts looks forked, and does not rejoin

**Status: partly fixed.** It follows from the design of [generations](../generations.md).

**How it shows.** The cluster serves on. The replica reports two branches, and waits for `ledgerlog set-aside`.

**Cause.** A list holds 1,024 generations, and dropped the oldest, whoever might still stand in it.

**Fix.** Each opening records the slots that it seats. From cluster version 6, a full list keeps the last generation that seated each slot, and the sixteen on either side, and drops the oldest of the rest.
From version 8, a seat that is given between cold starts counts too.
Every generation that stays keeps its end, so no standing is admitted that the whole list would refuse. [Failed cold starts](core-failed-roll-calls-fork-a-sound-cluster.md) are dropped in the same way.

Two other cures were rejected.

- *Admit any standing from before the oldest generation.* A disk of a lost branch has such a standing too, and would then be overwritten without a word.
- *Never drop a generation.* The list travels in every message to a peer of another generation, so those messages would grow without bound.

**Test.** `TestAReplicaThatMissedManyColdStartsIsAdmitted`, `TestAReplicaThatJoinedBetweenColdStartsAndMissedManyIsAdmitted` and `TestAFullListKeepsAnAbsentSlotsGenerationOnlyFromVersion6`.

**Cost.** None before the 1,025th cold start. From then on, each absent or removed slot takes up to 33 places.

**What remains.** The log knows nothing of a replica that copies, and leaves before it has a seat. If that replica had no seat in the sixteen generations before, and misses the next thousand, its generation is dropped.
Only the two cures above would admit it. It had acknowledged nothing of what it copied, and an operator must set its data aside. `TestAReplicaThatCopiedWithoutASeatAndMissedManyColdStartsIsAdmitted` is expected to fail.
