# After a salvage, readers were told that the two logs agree through a position at which they differ

**Status: fixed.**

**How it showed.** A deposed primary's disk was salvaged. Its last entry had never committed, and the old log held another payment at that position. A reader that followed the runbook kept the wrong one.

**Cause.** A salvage keeps the entries that are not known to be committed, and it reported the position after them as shared. Its test asserted just that.

**Fix.** The shared position is now the last that the disk shows to be committed. The later entries are still kept. The position is noted in the file `SALVAGING` before they are executed,
because a checkpoint among them would make them look committed to a salvage that is run again. `Client.Init` used the same number as the new log's length, and now asks the salvaged replica for that.

**Tests.** `TestEntriesThatMayNotHaveCommittedAreNeverCalledShared` in `internal/archive/salvage`, and `TestInitRecognisesItsFoundingOfALogThatKeptMoreThanItShares` in `client`.

**Cost.** A reader may discard and read again a few operations that were in fact the same. No stored or wire format changes, but for the contents of that temporary file.
