# Two `dev wipe` commands could both pass the check for a quorum

**Status: fixed.**

**How it showed.** It was found by reading.

**Cause.** Each command counted the other's replica as a voter, if both checked before either had wiped. In a cluster of three, that left one disk.

**Fix.** Wipes take turns under a lock, which covers both the check and the wipe.

**Test.** `TestNoWipeIsCheckedWhileAnotherIsUnderWay`, in `internal/server/dev`.

**Cost.** None.
