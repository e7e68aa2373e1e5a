# A guarded transaction's declines came in another order than the manual gives

**Status: fixed.**

**Found by** an independent check of the clients.

**How it showed.** An overdue hold with a false condition got `HOLD_EXPIRED`. A sweep that overflowed got `OVERFLOW`, even with an unknown payer or between two currencies.

**Cause.** The deadline was tested before the conditions, and the sweep's amount before the accounts.

**Fix.** From version 8, the checks run in the documented order.

**Test.** `TestAGuardedTransactionGetsTheFirstDeclineThatApplies`.

**Cost.** None.
