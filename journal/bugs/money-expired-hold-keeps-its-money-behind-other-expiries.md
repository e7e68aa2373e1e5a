# After the receipt "hold expired", the hold was shown as open, and its money could not be spent

**Status: fixed.**

**How it showed.** An independent check of the clients let a million holds end just before one more. A void of that hold got `HOLD_EXPIRED`. Afterwards `hold show` said "open", and a transfer of the money was declined for good. The money was free 8.5 s after the deadline.

**Cause.** An entry writes a bounded number of expiries, in the order of their deadlines. A resolve of a hold that was still waiting was declined, and left the hold open.

**Fix.** From cluster version 6, an entry also expires the overdue holds that its new resolves name, before its operations. That is at most one expiry for each resolve, so the entry's work stays bounded. A hold that nobody resolves still waits for its turn, as the schema says.

**Test.** `TestAHoldHasEndedOnceAResolveIsToldThatItHasExpired`.

**Cost.** Expiries are no longer always in the order of their deadlines.
