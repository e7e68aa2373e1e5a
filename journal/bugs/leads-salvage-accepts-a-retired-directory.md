# `salvage` took a directory that `move` had retired

**Status: fixed.**

**Found by** an independent check of earlier leads.

**How it showed.** The salvage lost the 50 payments since the move, never named the new directory, and left a directory on which no replica could start.

**Cause.** `salvage` looked only for its own marker, while a start looks for those of every command.

**Fix.** `salvage` refuses whatever a start would refuse afterwards. For a retired directory it names the new one, and says to delete the marker if that one is lost.

**Test.** The script `killed-checks`.

**Cost.** None.
