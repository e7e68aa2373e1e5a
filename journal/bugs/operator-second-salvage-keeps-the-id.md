# A second salvage could keep the log's id, so two histories shared one id

**Status: fixed.**

**How it showed.** An independent check of the operator's tools salvaged a log, founded it, and made a payment. Before the next checkpoint, the check salvaged it again, from a disk that had lost its
write-ahead log, or had a flipped bit in the first entry. `salvage` printed the same id as the new log's. A client that named that id was not refused, and got one position for two payments.
The directory with no write-ahead log was also accepted without `--from-checkpoint`.

**The cause.** A roster that seats nobody was taken for the work of an interrupted salvage, whose id was kept. But the checkpoints of a finished salvage seat nobody too, and only the write-ahead log
holds the founding. Our tests repeated a salvage only before its founding.

**The fix.** Every run gives the log a new id. It would not be enough to keep the id only under the marker of an interrupted salvage: the second salvage may itself be interrupted before it stores its id.

What is left to decide is the predecessor. A log that seats nobody becomes the predecessor if the disk has been seated, has stranded entries, or lacks files of its log. Missing files then need `--from-checkpoint`, as usual.
Otherwise, and after an interruption, the earlier predecessor stays, with its shared position. Either choice is true. A reader of the log that was not chosen is refused, but is told no shared position.

**The tests** are in `internal/archive/salvage`: `TestASalvagedLogThatHasLostItsFoundingGetsAnotherID`, `TestAnInterruptedSecondSalvageNeverKeepsTheIDOfTheFirst` and
`TestAFinishedSalvageThatIsRepeatedGetsAnotherIDAndKeepsItsPredecessor`.

**The cost.** A salvage that is repeated draws another id, so replicas that have copied the first result must be emptied again. A salvage reads the checkpoint and the log once more.
