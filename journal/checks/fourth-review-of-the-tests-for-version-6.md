# A fourth review of the tests that changed with cluster version 6

**Status: current.**

An independent review read every edit of an existing test, checker or mutant from 071ff431 to 69394ab6, including those of [the third review](third-review-of-the-tests-for-version-6.md). A verdict is by reading, unless it names a run.

## Wrong, and undone

69394ab6 let the simulator's oracle accept a conflict with a forgotten record, if that record was kept when the request began. The oracle had been right, and [the product was wrong](../bugs/client-retry-is-answered-from-a-forgotten-record.md).

| Claim | What a run of seed 1000001991 showed |
|---|---|
| The request began while position 77 was kept. | It began with the log at 291, and 53 ms after the same operation had been acknowledged at 284. |
| The allowance covers only such requests. | It compared with `keptFrom`, which was 1. `retain_ids` moves only `sureFrom`, which was 120. |

The oracle is as it was before. It could still raise a false alarm, if an id is forgotten and runs again between a request's commit and its answer. None of 2,000 payment seeds does so.
Two of them then found [a second bug](../bugs/client-earlier-attempt-hides-a-second-payment.md).
An allowance for the false alarm would have to show that the id's later use committed after the request began.

## Weaker, for a reason

| Check | Verdict |
|---|---|
| Two tests of recalls in a busy cluster | Their bodies are unchanged, but they passed and are now marked, because their fix was undone. That is a regression, and it is [a known issue](../bugs/stall-lost-forwards-depose-no-primary.md). |

## As strict, or stricter

| Check | Why |
|---|---|
| `TestAPostThatOverlapsTheMakingOfItsOverdueHoldIsRefusedAlone` | The old test fails on the new code, so it was run. In its second and third rounds the hold was declined for lack of funds, and the post rightly got "unknown hold". Each round now has a fresh cluster, and demands that the hold is applied. |
| The checker's `timeStoodStill` | It excuses a subset of what it did. One change of any clock still satisfies the new condition for the rest of a run, but the half second of lost time must be shown too. |
| The simulator's `checkArchiving`, and the test of a skip's end | They only add assertions. The first forbids a skip that ends early, and the second one that never ends. |
| The tests of wide holds | The test of the advice has the same load and assertion. The marked test is new. |
| The simulator's `stuck` | It runs the server's own watchdog, in which one pause counts for at most half of the limit. So clients avoid a paused replica no sooner than a real server would make them. |
| The mutants `stream-ignores-after` and `idle-session-keeps-its-request` | They follow moved code. The first now drops only the bound, and no longer the wait for that position, so it is harder to catch. Both were caught in a run. |
| `TestAnOldDiskGetsItsSlotBackUnlessTheSlotHasMovedToAnother` | Its steps moved to helpers, with the same cases and times. Two of its cases demand the opposite of the new marked test, on the same input, so a fix must change one of the two tests. |

The other changes add tests, or move code into helpers.

## Five later changes

| Change | Verdict |
|---|---|
| b2b70b6e: the test of a replaced machine that boots first | Stricter. The old test modelled the dialling, and was content if the old machine exited. The new one dials, covers both kinds of move, and demands every vote. In a run without `seekSuccessors`, both its cases failed. It has three replicas, not five, and does not check that the old machine exits. |
| c041bb32: the judge of `sim-open-hold-runs-again` | The patch is the same, and a directed run caught it. Random seeds no longer have to reach that case, so nothing shows it if they cease to. The ten mutants that `TestPaymentSeeds` still judges were caught in a run. |
| fca73a45: the test of advice after a restart | As strict. Its two cases became two tests with the same steps, and one lost its mark. |
| 0f21cbc9: the order of the promise check's cases | No case changed. The order makes it less likely that the largest overlap, but does not prevent it: only three runs lie between `site-fire` and `standby`. |
| e5098d03: the test of an unreadable snapshot part | Weaker in one case, for a reason: it allows one retry, as the primary makes. It now also demands that the failure is reported, and that the mended archive verifies. The fixture passes the failure to the next order itself, so this test does not show that the primary does. |
