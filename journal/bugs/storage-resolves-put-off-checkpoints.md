# Resolves and expiries of wide holds wrote far more history than the checkpoint interval

**Status: fixed.**

**How it showed.** An independent check of storage saw it in the code, and a test confirmed it.

**Cause.** Only the bytes of entries counted toward the next checkpoint. A resolve of 35 bytes writes all its hold's legs, and an expiry needs no operation at all. So gigabytes of history could lie between two checkpoints. That lengthens a restart, and keeps history beyond its documented size.

**Fix.** From cluster version 6, those legs count too. They are known only after execution, so the checkpoint falls on that entry's successor.

**Test.** `TestTheLegsThatResolvesWriteCountTowardTheNextCheckpoint`.

**Cost.** Ledgers that use holds make checkpoints a little more often.
