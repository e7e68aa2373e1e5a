# A sound cluster with a short duplicate window refused new writes of stock clients as stale

**Status: fixed.**

**How it showed.** With the horizon that a stock client's write really gets, 20 of 1,411 seeds broke "a sound quorum carries the load". Seed 187 had shown it first.
The simulator's clients had then been changed to name a later horizon, which no stock client can do, and that hid the failure.

**Cause.** [The fix of the late retry](client-retry-inside-window-pays-twice.md) stopped the gateway from raising a horizon, because the write might be a retry. So every write had only the
grace period to reach the log, where it used to have the whole window. In those seeds the grace is a few operations.

**Fix.** A horizon may be raised on evidence. If the replica holds all history from the write's horizon on, and its id index shows that none of the ids is in any history that it holds, then any other copy
of those operations runs after that history. So the replica moves the horizon to its next position (`Machine.RenewHorizon`). It looks only at memory, and keeps the horizon if in doubt.
It moves only a horizon that it chose itself, and never past `after`.

**Tests.** The simulator's clients send the writes that they sent before, and the oracle lets such a write outlive its horizon only if its id is nowhere in the history that expired.
`TestAHorizonIsRenewedOnlyPastHistoryThatLacksTheIDs`, the script `old-retry`, and two mutants.

**Cost.** If history expires, each write of a stock client searches the index's memory once more.

**What remains.** A horizon that the client names is never moved. So a Go call still has only the grace period.
