# A sound replica that has missed 1,024 cold starts looks forked, and does not rejoin

**Status: partly fixed.** It follows from the design of [generations](../generations.md).

**How it shows.** The cluster serves on. The replica reports two branches, and waits for `ledgerlog set-aside`.

**Cause.** A list holds 1,024 generations, and dropped the oldest, whoever might still stand in it.

**Fix.** Each opening records the slots that it seats. From cluster version 6, a full list keeps the last generation that seated each slot, and the sixteen on either side, and drops the oldest of the rest.
Every generation that stays keeps its end, so no standing is admitted that the whole list would refuse. [Failed cold starts](core-failed-roll-calls-fork-a-sound-cluster.md) are dropped in the same way.

Two other cures were rejected.

- *Admit any standing from before the oldest generation.* A disk of a lost branch has such a standing too, and would then be overwritten without a word.
- *Never drop a generation.* The list travels in every message to a peer of another generation, so those messages would grow without bound.

**Test.** `TestAReplicaThatMissedManyColdStartsIsAdmitted` and `TestAFullListKeepsAnAbsentSlotsGenerationOnlyFromVersion6`.

**Cost.** None before the 1,025th cold start. From then on, each absent or removed slot takes up to 33 places.

**What remains.** A list does not record a seat that was given between cold starts. So it can still drop the generation of a replica that took part in none of its last seventeen, such as one that was added
and never saw a cold start. An operator must set that replica's data aside. `TestAReplicaThatJoinedBetweenColdStartsAndMissedManyIsAdmitted` is expected to fail.
