# A sound replica that has missed 1,024 cold starts looks forked, and does not rejoin

**Status: open.** It follows from the design of [generations](../generations.md).

**How it shows.** The cluster serves on. The replica reports two branches, and waits for `ledgerlog set-aside`.

**Cause.** A list holds 1,024 generations, and the replica's is no longer among them.

**What was tried.** [Failed cold starts now take at most 33 places in a row](core-failed-roll-calls-fork-a-sound-cluster.md). Two cures for the rest were considered, and neither was built.

- *Admit any standing from before the oldest generation.* A disk of a lost branch has such a standing too, and would then be overwritten without a word.
- *Never drop a generation.* The list travels in every message to a peer of another generation, so those messages would grow without bound.

**Test.** `TestAReplicaThatMissedManyColdStartsIsAdmitted` is expected to fail.

**Cost.** An operator must set that replica's data aside.
