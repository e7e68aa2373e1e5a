# One hung read of history stopped every `Tail` at that replica

**Status: fixed.**

**How it showed.** One read of a segment never returned. Every reader at that replica then got empty pages, and the Go client never moved.

**Cause.** The read held the replica's only turn. A reader without a turn [got an empty page](client-busy-replica-says-log-is-empty.md), which the client counted as progress.

**Fix.** A read that has taken half a second gives up its turn, for up to 16 reads at a time. A reader that has waited 4 s for a turn or for the disk is refused with `try_another`.
The Go client also ejects a replica whose link it has abandoned.

**Test.** `TestAHungReadOfHistoryStopsNoTail`. **Cost.** Up to 16 more pages in memory, and two goroutines for each read.
