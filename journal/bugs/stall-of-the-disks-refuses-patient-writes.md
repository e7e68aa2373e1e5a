# If a quorum's disks stall for about a second, writes fail although their callers would wait

**Status: fixed.** Found while tracing the 1.4 million refusals of [the rebuild of 2 TB](../generated-history.md#the-run-of-2-tb).

**How it showed.** That run's five replicas shared one disk with other programs. Its dips in throughput fell in three bursts of slow disk work, with gaps of up to 1.5 s.
Rebuilds of 10 and 50 GB at the same rate refused nothing. But with no rebuild at all, the lab's `stall-disk` on every replica gives such refusals. The run of 2 TB was not repeated, so that cause is likely and not proved.

| The stall, at 120,000 transfers a second with deadlines of 10 s | Writes that failed, before | With cause 1 fixed |
|---|---|---|
| 0.5 s | 0 | 0 |
| 1 s | 51,208 | 21,133 |
| 1.5 s | 162,598 | 138,256 |

**Cause.** Admission control takes a long pause for an overload.

1. When a batch had waited for 0.8 s, its gateway dropped its limit to the minimum, in case the batch was queued on the gateway's own link. The limit now stays if the batch is in the gateway's log and nothing is committing.
2. No replica holds a write for over 2 s, and a gateway holds only so many bytes. So a longer pause still refuses writes, as late or as over their share.
3. The Go client retries only a budget of refusals. Beyond that it fails them, and refuses further calls itself, whatever their deadlines.
4. The primary and the gateways predict a write's latency from how long earlier writes have waited. Those had all met the same pause, so a stall of 1.5 s predicted 1.5 s more.
   Queued writes were refused as late just as the disks came back. This caused every refusal in the simulator's test.

**What was tried.** In the simulator, a stall of 1.5 s refused 492 writes, and 129 with cause 1 fixed. Never dropping the limit left 233.
Keeping the limit for every proposed batch left 338 outcomes unknown beside slow followers, and failed two tests.
Letting a batch wait at the primary for 1.7 s, and not 1.2 s, changed nothing.

**Fix.** A pause is told from a queue by one sign: nothing at all is answered.

- Replicas count a write's wait only from the end of the last pause, and a gateway counts a pause in progress once and not twice.
- If the Go client has had no answer for 0.6 s, and saw no overload before, it holds refused calls and sends them again (`clientflow.Backlog`). A window keeps those resends to what the cluster accepts.
  That lasts for nine times the pause, in which a load of 90% of the capacity catches up. A call with under 0.9 s left is treated as before.

At first the primary discounted a stall of any length. At cluster version 4, its whole queue then ran ahead of the retries, pushed a record out of a tiny history, and a write ran twice.
`TestNothingExpiresWhileNoWriteCanBeAnswered` caught that. So the primary discounts no stall that outlasts a batch's lifetime.

These are single, checked runs of five replicas on four cores, at 60,000 transfers a second with deadlines of 10 s.

| Every disk stalls for | Writes that failed, before | After |
|---|---|---|
| 1 s | 19,551 | 0 |
| 1.5 s | 51,451 | 0 |
| 3 s | 177,972 | 0 |

**Tests.** `TestABatchThatIsOverdueInTheLogDoesNotCloseAdmission`, `TestALongerStallOfEveryDiskRefusesNoWrite` and `TestCallsThatHaveTheTimeOutlastTheRefusalsAfterAPause` fail without the fixes.
The rest of `client/pause_test.go` checks the window, and that a true overload still fails calls at once.

**Cost.** During a stall that outlasts them, more writes wait before they are refused. If an overload begins with a pause, the Go client's calls wait, and do not fail at once, for up to nine times that pause.

**Limits.** Cause 2 stays, as the manual says, so other clients must retry. The Go client still holds no more than `MaxPending` operations. A client that had no call waiting during a pause knows nothing of it, and has only its retry budget.
