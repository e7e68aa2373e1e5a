# After `migrate`, a forgotten UUIDv7 from a clock that was 4 s fast paid twice

**Status: fixed.** Found by a reading of the upgrade from version 4, and shown by an independent check of the operator's tools.

**How it showed.** The old ledger retained under 8 s of history. The id's look-up found nothing, and its retry ran.

**Cause.** `legacy.LastLostMillis` allows for less than 5 s of lead if history is that short, and later dates passed for new.

**Fix.** That value is frozen. From cluster version 8, the 5 s after it are in doubt.

**Test.** `TestAnIDThatVersion4LostMayBeFiveSecondsAhead` in `internal/execution/statemachine`.

**Cost.** A new id of those 5 s needs `after`.
