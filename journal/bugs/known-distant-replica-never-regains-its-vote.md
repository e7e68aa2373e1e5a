# With a small `window`, a replica that was away for 2 s never regains its vote under load, although it kept up as a voter

**Status: fixed.**

**How it showed.** With a window of a few hundred KiB, a replica at 200 ms, or on a link that is 80% full, had no vote 90 s after it returned.

**Cause.** The primary pinned its log in memory for one second, so that the next pull could join the stream. That pull took longer, and even a
follower that had joined was evicted again while it was more than a window behind. The wide sweep that shows this ran only behind a flag.

**Fix.** A pin now lasts until its follower is within a window of the head, as long as it holds under 64 MiB.

**Test.** `TestADistantReplicaRegainsItsVoteWithASmallWindow` in the simulator.

**Cost.** A primary with a small `window` may hold up to 64 MiB of log while a follower is behind. Nothing changes at the default window, which is
that size.

**Review.** An independent review ran the wide sweep (`-credit-sweep`) once. At all 72 points the replica voted within the limit of 30 s. The slowest took 25.1 s,
at 300 ms and on a link that was 80% full. By reading, a pin holds at most 64 MiB, or one window if that is more, plus one second of log.
