# A statement through the last expired position had no lines, although the archive had them

**Status: fixed.**

**How it showed.** An independent check of the clients let three payments and a cut expire into the archive. A statement through that cut, with no start, succeeded with no lines. One position earlier it had all three. A cut ends a segment, so that end is a likely one.

**Cause.** The default start was the oldest retained position even if that lay just after the end, which makes a valid, empty range.

**Fix.** The default start may follow the end only if the end is the default too. Otherwise the statement starts with the archive, or gets `EXPIRED` if there is none.

**Test.** `TestAStatementThroughTheLastExpiredPositionIsNotEmpty`. The property tests had the same bound, and now have the documented one.

**Cost.** None.
