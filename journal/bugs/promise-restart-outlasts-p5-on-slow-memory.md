# With ten million accounts and slow memory, a restart took longer than the ten seconds that the check allows for P5

**Status: partly fixed.**

**How it showed.** [The promise check](../../docs/testing.md#the-promise-check) broke P5 in `promises/long-darkness` with three and with seven replicas, in `power-cut` with and without watermarks, and in `second-failure`, `worst-restart` and `promises/three-in-a-crowd`.
The slowest restarts took 10.1 to 20.3 s, most of it to open the directory. Writes then resumed by themselves. The machine was busy, and `long-darkness` with five replicas passed, at 6.0 s.
[Earlier failures of this kind](../checks/checks-during-the-later-fixes.md#the-promise-check) had been put down to the machine alone.

**The cause** has two parts.

- *A replica touches nearly 900 MiB of fresh memory before it can vote.* This virtual machine gives freed memory back to its host, and is slow to fetch it again. Loading one checkpoint took from
  1.0 to 8.3 s at bb8dd17, and from 1.5 to 9.6 s with the fixes. The user time stayed the same, while the system time varied from 0.2 to 17 s. The failed runs were not profiled, but this is enough to explain most of their time.
- *The fixes had made a restart 55% slower,* even on an idle machine that keeps its memory: 4.51 s instead of 2.91. They also added a tenth to the memory. [The cost of the fixes](../cost-of-the-fixes.md#restarts) has the shares.

**The fix** removes most of the second part, and drops no check. On the idle machine a restart now takes 3.63 s, against 3.07 at bb8dd17.

- A replica [asks its peers which log they run](operator-wrong-directory-is-changed.md) while it reads its log. It used to ask afterwards, and after a power cut it then waited a whole second for peers that were starting too.
  It asks again if the log names other members, or another log, than the checkpoint does.
- The accounts' hash tree is built once, in memory of the right size. Loading used to update every level three times for each account.
- The table's check words are prefetched with its cells, and those of an empty table are no longer computed from its zeros.

**The tests** are `TestARestartAsksItsPeersOnceAndWhileItReadsItsLog` in `internal/replica` and `TestARestorationBuildsTheSameTreeWithoutGrowingIt` in `internal/execution/ledger`. Both fail without the fix. The prefetch has no test of its own.

**Cost.** None in speed, format or protocol. The state hash is the same, and 200 seeds gave the same digests. The second in which peers can expose a wrong directory now begins before the log is read, and so ends sooner.

**Review.** [An independent review](../checks/review-of-the-flaky-tests.md#the-changes-that-shorten-a-restart) found no fault in the fix.

**What remains** is the first part, so those runs can fail again on such a machine ([four did](../checks/whole-promise-check.md#the-failed-cases-after-the-fixes)), and the promise check has their cases marked as open. `TestTenMillionAccountsLoadWithinTenSecondsOnSlowMemory` is expected to fail. It is a model: it counts the bytes that the
accounts need, and charges them at the rate of the slowest failed run. Three quarters of the memory is the accounts themselves, and only about a tenth is temporary buffers. A replica would have to vote before it has loaded its accounts, or execute
from accounts that are still on disk. Neither has been tried. Until then, give a replica memory that its host does not take back.
