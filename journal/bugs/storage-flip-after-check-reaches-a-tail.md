# A bit that flipped in recent history, just after its block had been checked, reached a reader of the log

**Status: fixed.**

**How it showed.** [The promise check](../checks/whole-promise-check.md) broke P2 in `hostile/bad-memory`, with seed 2. A tail was sent a record with a body that nobody had sent.
The replica then found that the block failed its checksum, and repaired itself. The log itself was right.

**Cause.** A read of a segment in memory checked each block where it lay, and then decoded it there. A decoded record's memo still pointed into the segment until the response was encoded.
So a bit that flipped in between was served. On a busy machine that gap can last for milliseconds. The recording does not say which field was wrong, so this cause is inferred from the code.

Our tests missed it because they flip a bit either before a read or after it. The simulator does not interrupt a read.

**Fix.** `Image.Read` copies each block, and checks and decodes the copy, as a read from the disk does. Look-ups, the search for retries and the indexing of ids read through the same function.

**Test.** `TestABitThatFlipsAfterABlockIsCheckedReachesNoReader`, in `internal/storage/segment`, fails without the fix.

**Cost.** One copy of each block of 32 records that is read from memory. It was not measured apart.

A bit can still flip in the copy, as in any buffer on the way to a client. That is [a known bug](protocol-flipped-bit-gives-wrong-receipt.md).
