# A long stall expired the writes whose clients were still retrying

**Status: fixed.**

**How it showed.** A review of what the last release had narrowed found that "a stall counts as an outage" had left the guarantees, and that its tests ran only at cluster version 4. In the simulator, a write that went unanswered for 100 s had expired before the stall ended, in six cases of seven. With a UUIDv7 and no archive, its outcome is then unknown for good.

**Cause.** Version 5 let the log's age run on in a stall, and turned off the circuit breaker that guarded a limit on size. The reasoning was that a retry could no longer pay twice. But a retry must also learn what happened.

**Fix.** The age stands still in a stall at every version. From version 6, [the last ten seconds of age never expire](storage-last-ten-seconds-expire.md), so that also guards a limit on size. At version 5 those records may expire, but are not thinned, and so still answer retries.

The breaker stays off. It backs off exponentially, so large writes can stay refused after the stall's cause has gone, which `TestLargeBatchesAreAnsweredSoonAfterAStallOfLargeBatches` forbids. Its tests, which demand that the log stops growing, stay at version 4.

**Tests.** `TestAWritesRecordOutlastsTheStallThatLeavesItUnanswered` demands that the record is still retained. `TestAnIdleLogAgesAgainOnceItsWritesAreConfirmed` and `TestTheLogDoesNotAgeWhileThePrimaryCannotFinishARepair` run at the newest version too.

**Cost.** Writes that commit during a stall may take history beyond `retain_size` until ten seconds after the stall.
