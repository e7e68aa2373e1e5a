# On links that reorder frames, the primary silently dropped each forwarded write that a later one had overtaken, so a sound quorum did not carry the load

**Status: fixed.**

**How it showed.** On simulated links that reorder frames, writes ended as unknown although every replica was sound. TCP keeps the order, so a deployment
could meet this only when a connection was replaced. The seeds missed it, because their phases that require progress stopped the reordering.

**Cause.** The primary remembered only the highest serial of each gateway, so an attempt that had been overtaken looked like a repeat.

**Fix.** The primary remembers each gateway's last 1,024 attempts (`internal/replica/replayfilter.go`). It still drops a repeat, and an attempt that a later attempt of the *same* batch has overtaken:
the gateway takes the later attempt's receipts as final. A batch travels in one frame, so it keeps its order. No order is promised between calls that are in progress together.

**Tests.** `TestAForwardThatWasOvertakenIsAnswered` in the simulator, and `TestTheReplayFilterPassesOvertakenAttemptsOnce` in `internal/replica`. The seeds now go on reordering frames while they require progress.

**Cost.** Up to 50 KB at a primary for each process that has forwarded to it, for the last 1,024 of them.
