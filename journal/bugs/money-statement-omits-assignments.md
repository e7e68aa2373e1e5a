# A statement left out the assignments of its account

**Status: fixed.** Found by an independent check of the rules of money.

**How it showed.** The log with an account's filter had its assignment, and the statement and the activity did not. Neither had a guarded transaction that only tested the account.

**Cause.** `EffectFinder.Effects` gave neither an effect, so no posting list had them.

**Fix.** Both have an effect of zero, as an amendment has. A party's statement passes over those that it may not see. Posting lists now have a format number, and those of a5bef346 are made again, on each replica and in the archive: see [the design](../what-a-party-sees.md).

**Tests.** `TestAnAccountHasEveryRecordThatNamesIt` and `TestTheArchiveGivesAPartyTheSameHoldsAndLines` in `internal/server`.

**Cost.** After the upgrade a replica makes its lists again, as after a rebuild. Reads of the archive scan until its lists are made again, and the old lists take space until they are pruned. The statement of an assigned account needs an `understands` of 7.
