# A party's record said that an open hold had ended, and showed it others' captures

**Status: fixed.** Found by an independent check of the rules of money.

**How it showed.** The capture of a party's whole leg had a remainder of zeros, which means that the hold has ended. The hold later paid that party again. The party also read a later capture of another's leg, with its id and memo.

**Cause.** Redaction dropped the others' legs, and nothing said that they remained. And an adjustment was shown if any leg of the hold was the party's, even one that the adjustment left spent.

**Fix.** Redaction sets `Remainder.partial` when only hidden legs keep a hold open. An adjustment is shown only if it touches a leg of the party's, by the rule of statements.

A reader whose `understands` is 7 would still take the zeros for an ending. So it gets `INVALID` at such a record, and is told to upgrade. The script that first showed the bug is such a reader. With `understands` 8, it must also look at `partial`.

**Tests.** `TestAPartyIsToldTheStateOfAHoldInWhichItsLegIsSpent` in `internal/server`.

**Cost.** A party whose holds have other parties' legs needs a client of this release.
