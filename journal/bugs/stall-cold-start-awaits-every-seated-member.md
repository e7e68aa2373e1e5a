# After three members were down at once, the sound ones wait for a dead one

**Status: open.** It stays [by decision](../cold-start-by-roll-call.md).

**How it shows.** The power fails, and one of five machines never returns. With the default settings, the other four take no writes.

**Cause.** Two of the four could be old snapshots, and the other two could have been behind. Only the silent member would then hold the latest writes.

**What was tried.** A call on any quorum loses a write in the specification (`any-quorum`). [Watermarks and `cold_start_wait`](../watermarks-and-the-short-call.md) end the wait, at [a risk](protocol-short-call-trusts-a-snapshot.md).

**Test.** `TestFourSoundMembersRestartWithoutTheFifth` is expected to fail.

**Cost.** An operator must start a blank machine in that slot, or run `ledgerlog resume`.
