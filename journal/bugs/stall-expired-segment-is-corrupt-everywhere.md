# A segment that is corrupt in the same chunk on every replica stops all writes once it expires

**Status: open.**

**Who found it.** It was [a known limit](../kept-receipts-are-thinned-segments.md#what-is-left) of kept receipts.

**How it shows.** Without an archive to repair the segment, execution stops at the checkpoint that would end its thinning.

**Cause.** The ids of that chunk exist nowhere, so no replica can keep their receipts.

**What was tried.** A prototype let the thinning skip a damaged segment. The simulator rejected it at the first such checkpoint, which was no longer a function of the log.
A replica cannot know that every other copy is bad too, and the skipped ids would pay again. A safe way on needs a new kind of entry, with which an operator gives up those ids.

**Why the replicas cannot go on by themselves.** Two logs that differ only in one id of the lost block leave the same replicated bytes. That id is a retry in the first log, and new in the second.
So every rule that lets a new id pay also lets some retry pay twice. A safe rule must refuse for ever each id that the block could have held, which is every id but a later UUIDv7.
Keeping the segment whole does not avoid that choice, and the checkpoint that needs its receipts may have committed before any replica sees the damage.
Each replica's own index has a hash of those ids, but that is neither replicated nor copied by a rebuild.

**Why an entry that gives up the chunk is not enough.** This was worked through for version 8, by reading, and was not built.

- The checkpoint that ends a thinning follows from the log's size and age. It may be committed before anyone has read the chunk, and no later entry is ever executed.
- Replicas could look ahead for such an entry. But one that was down, or whose file was put back, would pass that checkpoint with all the receipts, and diverge.
- So a thinning must end only after an entry which says that the primary has its result. That replaces the schedule by which execution keeps step with thinning, and on which the headroom relies.
- A segment that is left whole instead stops no payment, but no rebuild could copy it.
- Ids in doubt would not pass the test below. Its retry would get `IDInDoubt`, which the test takes for a second run. And its new payments have random ids without `after`, so each would be in doubt too, for ever.
  That price needs an operator's consent, since putting one file back costs nothing.

**The test** is `TestWritesGoOnPastASegmentThatIsCorruptEverywhere` in the simulator. It is expected to fail.

**What to do.** Keep an archive, or put the segment's file back from any copy of a data directory and restart that replica.

**Cost.** None.
