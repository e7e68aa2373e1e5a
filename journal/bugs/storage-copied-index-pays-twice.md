# An `index/` directory that was copied in from another history of the same log was believed, and retries were paid again

**Status: fixed.**

**How it showed.** It was left over from [the fix that ties the index to its history](storage-install-keeps-wrong-index.md), and then shown in one state machine. It needs a second history, such as
a lost branch that has been set aside, and an operator who copies its index by hand.

**The cause.** A file of the index names its log and its positions, but not the history that those positions belonged to.

**The fix.** A start looks up one id for each file of the index, taken from the last records that the file covers (`internal/storage/idindex/audit.go`). If one is missing, the replica discards the
whole index, logs a repair, and indexes its segments again. This is a sample: it relies on two histories that have parted not holding the same id at the same position again.

**The test** is `TestAnIndexThatWasCopiedInFromAnotherHistoryIsNotBelieved` in `internal/execution/statemachine`.

**The cost.** A start makes about three small reads for each file of the index. That was not measured on a large history. No format changes.
