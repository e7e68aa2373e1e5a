# After one flipped bit in the primary's memory, a client was told that a declined payment had been applied

**Status: partly fixed.**

**How it showed.** One bit of a balance flipped at the primary. A client read 4294967296 in an account that had never been paid, and got "applied" for a transfer that the ledger declined.

**The cause.** The accounts had one checksum for all, which only a full pass could check, at a checkpoint or every 30 s. The simulator excused every answer until then.

**The fix.** Each account has check words for its attributes and its balance, and its cell in the table has a parity bit (`internal/ledger/checkword.go`). Every read verifies them.
After a failure no receipt, balance or look-up leaves the replica, no bookmark is written, and the usual repair begins. [The id index](storage-index-flip-hides-payment.md) has checks of its own.
The numeric settings and the counters that schedule checkpoints share one more check word, which is verified before entries are executed. The simulator asked for that one:
a primary with a flipped checkpoint interval kept history that its peers had expired, and so let an operation run past its horizon.
The simulator no longer excuses any answer after a flipped bit.

**The tests** are `TestAFlippedBitInAnAccountGivesNoWrongAnswer` in the simulator, and `TestEveryFlippedBitOfAnAccountIsFoundByItsFirstUse` in `internal/ledger`.

**The cost** is two bytes an account, and one more cache miss for each balance. These are medians on a busy machine, with the checks of the index included in the second row:

| Benchmark | Before | After |
|---|---|---|
| `BenchmarkTransfer`, ten million accounts, uniform and Zipf; five runs | 320 and 246 ns | 341 and 295 ns |
| `BenchmarkApply`, batches of 100 random ids: execution, and prefetch; three runs | 276 and 492 ns | 322 and 580 ns |

**What remains.** Working buffers and small structures, such as the list of segments, have no check of their own, and no check word can find a wrong computation.
Peers find those errors, but only after an answer may have left. `TestAWrongComputationGivesNoWrongReceipt` shows that, and is expected to fail.
The simulator still excuses answers after its fault `money`, which stands for a wrong computation. To close this, a receipt would have to wait until a second replica has reported the same state hash, and
a balance would have to be read at two replicas. That costs every write another round trip, and has not been tried.
