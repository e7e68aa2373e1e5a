# A third review of the tests that changed with cluster version 6

**Status: current.**

An independent review read every edit or deletion of an existing test, checker or mutant from 175f6a93 to 071ff431.
It also read seven earlier changes that had no verdict from [the second review](second-review-of-the-tests-for-version-6.md). A verdict is by reading, unless it names a run.

## Weaker, and tightened or marked

| Check | What had begun to pass | Now |
|---|---|---|
| The checker's `timeStoodStill` | With sound clocks, a cut that came too soon but was first seen half a second late, as in a failover | Some clock must also have been set or stepped. `TestALateSightingAloneDoesNotShowThatTimeStoodStill` fails without that condition. The recordings that led to the allowance were not checked again. |
| The simulator's model of the settings | A skip that any progress ended, even one short of the skip | Only a progress that reaches the skip may end it. 300 seeds pass. They also pass with that fault planted, which the new `TestASkipLastsUntilTheProgressReachesIt` catches. |
| The test of wide holds | It is stricter about the advice. But its mark went, and the refused writes, which remain a known issue, had no test. | `TestWideHoldsStopNoWritesOnADiskThatIsMostlyFree` is [marked](../bugs/storage-wide-holds-stop-writes-on-a-small-disk.md). |

`timeStoodStill` can still raise a false alarm, if the previous cut was first seen over half a second late.

## Weaker, for a reason

| Check | Verdict |
|---|---|
| `TestAClockThatIsKnownToBeFastHoldsUpNoPost` | Its body is unchanged, but it passed and is now marked. That is a regression, and no correction of a test. It is the price of [ending a wrong receipt](../bugs/core-outdated-bound-on-the-time-posts-an-expired-hold.md), which was worse, and it stays [open](../bugs/stall-one-wrong-clock-refuses-a-resolve.md). |
| `TestAMergeBringsBackNoReplacedTokenAtAnyVersion` | Rightly deleted. It was marked, and asked the merge alone to order two tokens of version 5, which carry no order. `TestASalvageTakesTheArchivesTokenOnlyIfItIsKnownToBeTheLater` has both its cases and four more, through `FindSurplus`. Its tokens are written out, and not made by `revokeAll`. |
| `hung_loop_test.go` | A right replacement. The old test judged reports alone, as `--safe-to-stop` no longer does. One test now shows that the read fails, and another that the command then refuses. No test joins the two. The column `SAFE TO STOP` still counts a loop that has just hung, and no test shows that any more. |
| `TestAReplicaThatSaysReadyAnswersReads` | A right correction. It now asks what `/readyz` asks, for a hundred reads in each of four cases, and demands that some read fails. Its recovery covers only late reads: after slow execution, `/readyz` took 9 s to return in a run. The old test asked for no recovery. |
| The mutant `new-log-forgets-earlier-logs` | The patch is the same. In a run, the added test caught it, and the two tests of a log that was never archived did not. |

## As strict, or stricter

| Check | Why |
|---|---|
| The marked test of old retries | The case that it lost now passes unmarked, with the same storm and the same 200 ms. A harder case took its place. |
| The scripts' `lift` | It loses only the recalls of held writes. Without that, the primary ignores the late copy that the script is about. No expectation changed. |
| `TestABatchFromBeforeAChangeOfBucketDoesNotCount` | It gained an assertion. |
| `TestAReplicaMaySendItsClientsToOneThatServes` | It became `TestAnExcusedReplicaMaySendItsClientsToOneThatServes`. Its old record must now break the rule `served`. |
| `barely-enough-disk` and `no-ballast` | Only a comment has changed since ac8362ae. That comment no longer says that their 135 and 128 MB were found by trial. |
| The test of one damaged old object | It has four faults for one, compares the batch exactly, and verifies the mended archive. |
| The test of an unmarked log | It damages each of a write's first bytes in turn, blanks sectors, and has a sound disk as a control. |
| The tests of health checkers and of wide look-ups | The old cases keep their figures, and pass unmarked. The checkers' mark moved to a harder case. |
| The test of a forgotten UUIDv7 | It gained a restart and a control. The mark moved to a harder case. |
| The tests of branches and swapped buckets | Three pass unmarked, and each mark moved to a harder case. |
| The tests of a lost quorum, legs and `tail` | The fake replicas notice later, and the others gained cases. |
| `verify` beside another log's watermark | That case moved to a test of its own, where the directory is sound. |
| The outside checker after a flood | It excuses one replica, and no longer all but one. |

The other changes add cases, remove marks, or follow moved code.
