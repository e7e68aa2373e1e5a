# After one start, `verify` and `salvage` no longer saw that `wal/` had been lost

**Status: fixed.**

**How it showed.** An independent check of the offline tools removed `wal/` from the only survivor, and started it once. `verify` then passed, and `salvage` dropped twenty payments without a word of damage. `verify` also passed a restored directory without `checkpoints/`, and a young one without `wal/`.

**Cause.** A start recorded only the losses that the control file or a later frame proves. And `verify` took only blobs as a sign that there had been a log.

**Fix.** A start also records a loss if it finds no control file beside a roster with seats. `verify` counts a raised label as such a sign, and objects to blobs that nothing explains.

**Test.** `TestAStartDoesNotHideThatTheWholeLogWasLost` and `TestVerifyFailsADirectoryOfWhoseLedgerNothingCanBeRead`.

**Cost.** `verify` fails a blank directory that was stopped just after its first blob arrived.
