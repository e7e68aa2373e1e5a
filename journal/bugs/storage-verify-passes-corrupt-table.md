# `verify` passed a directory with a corrupt table of chunk hashes, and a salvage from it never ended

**Status: fixed.**

**How it showed.** One bit was flipped in a segment's table, on the only survivor. `verify` and `salvage` succeeded, and the other replicas then stayed at 0% for good.

**Cause.** `verify` hashed the data and never read the stored table, which a donor needs. Only a peer could repair a table. The simulator's check that all corruption is repaired used `verify`, and so shared the gap.

**Fix.** `verify` reads every table. `salvage` makes a corrupt table again from the data, which the blob's name verifies. It also verifies the whole history before its first write,
and refuses a directory whose data is corrupt. The simulator now requires that tables are repaired.

**Tests.** `TestVerifyFindsACorruptTable` in `cmd/ledgerlog`; `TestACorruptTableIsMended` and `TestCorruptHistoryIsAProblemInThePlan` in `internal/archive/salvage`.

**Cost.** `salvage --accept-data-loss` takes as much longer as `verify` takes.

**What remains.** A running replica still repairs a table only from a peer. If the sole copy's table rots after the salvage, stop the replica and salvage its directory again.
