# A bit that flipped in recent history, just after its block had been checked, reached a reader of the log

**Status: fixed.**

**How it showed.** [The promise check](../checks/whole-promise-check.md) broke P2 in `hostile/bad-memory`, with seed 2. A tail was sent a record with a body that nobody had sent.
The replica then found that the block failed its checksum, and repaired itself. The log itself was right.

**Cause.** A read of a segment in memory checked each block where it lay, and then decoded it there. A decoded record's memo still pointed into the segment until the response was encoded.
So a bit that flipped in between was served. On a busy machine that gap can last for milliseconds. The recording does not say which field was wrong, so this cause is inferred from the code.

Our tests missed it because they flip a bit either before a read or after it. The simulator does not interrupt a read.

**Fix.** `Image.Read` copies each block, and checks and decodes the copy, as a read from the disk does. Look-ups, the search for retries and the indexing of ids read through the same function.

**Test.** `TestABitThatFlipsAfterABlockIsCheckedReachesNoReader`, in `internal/storage/segment`, fails without the fix.

**Cost.** One copy of each block of 32 records that is read from memory. These are the medians of five runs on a busy machine, with memos of 32 bytes and every record in the open segment:

| Read | Before | After |
|---|---|---|
| One record of a tail's page | 150 ns, 195 bytes allocated | 200 ns, 279 bytes |
| A look-up of one id | 1.7 µs, 184 bytes allocated | 2.6 µs, 1,976 bytes |

**Review.** An independent review injected the same fault into a state machine while a reader paged through its records. Without the fix, the reader got a wrong record in 205 of 500 trials. With it, it got none.
The checksum found the flip in every trial. Concurrent look-ups and retries got no wrong answer either way; a search already copied the memo at once.
No decoder reads past its block's end, and a kept record now holds no more memory than one that was read from the disk.

A bit can still flip in the copy, as in any buffer on the way to a client. That is [a known bug](protocol-flipped-bit-gives-wrong-receipt.md).
A bit that flips in a new record, between its encoding and its checksum, [now fails that checksum](protocol-flipped-bit-gives-wrong-receipt.md#a-new-record).
