# After history shrank, status gave a time left that was over ten times too short

**Status: fixed.** It was found by an independent check of [the rules for pinning](../pin-when-following-stalls.md), and was never released.

**How it showed.** The retention was lowered during a copy. With 20 MiB left at 0.48 MiB/s, status said 3 s.

**Cause.** Expired segments made the backlog's mean growth negative, and status projected that gain for ever. The same mean could delay a pin.

**Fix.** The mean never falls below zero, so the time left is at least the bytes left over the copy's rate. A single sample may still be negative, since steady expiry is a real gain.

**Test.** `TestHistoryThatShrinksOnceIsNotProjectedAsAGain` in `internal/replica/rebuild`.

**Cost.** None.
