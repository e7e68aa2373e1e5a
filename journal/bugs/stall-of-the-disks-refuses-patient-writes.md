# If a quorum's disks stall for about a second, writes fail although their callers would wait

**Status: open.** One of its causes is fixed. Found while tracing the 1.4 million refusals of [the rebuild of 2 TB](../generated-history.md#the-run-of-2-tb).

**How it showed.** That run's five replicas shared one disk with other programs. Its dips in throughput fell in three bursts of slow disk work, with gaps of up to 1.5 s.
Rebuilds of 10 and 50 GB at the same rate refused nothing. But with no rebuild at all, the lab's `stall-disk` on every replica gives such refusals. The run of 2 TB was not repeated, so that cause is likely and not proved.

| The stall, at 120,000 transfers a second with deadlines of 10 s | Writes that failed, before | Now |
|---|---|---|
| 0.5 s | 0 | 0 |
| 1 s | 51,208 | 21,133 |
| 1.5 s | 162,598 | 138,256 |

**Cause.** Admission control takes a long pause for an overload.

1. When a batch had waited for 0.8 s, its gateway dropped its limit to the minimum, in case the batch was queued on the gateway's own link. **This is fixed:** the limit stays if the batch is in the gateway's log and nothing is committing.
2. No replica holds a write for over 2 s, and a gateway holds only so many bytes. So a longer pause still refuses writes, as late or as over their share.
3. The Go client retries only a budget of refusals. Beyond that it fails them, and refuses further calls itself, whatever their deadlines.

**What was tried.** In the simulator, a stall of 1.5 s refused 492 writes, and now refuses 129. Never dropping the limit left 233.
Keeping the limit for every proposed batch left 338 outcomes unknown beside slow followers, and failed two tests. The rest needs a client that retries `OVERLOADED` until its deadline, which the manual rules out so that an overload fails fast.

**Tests.** `TestABatchThatIsOverdueInTheLogDoesNotCloseAdmission` fails without the fix. `TestALongerStallOfEveryDiskRefusesNoWrite` is marked as expected to fail.

**Cost.** During a stall that outlasts them, more writes wait before they are refused.
