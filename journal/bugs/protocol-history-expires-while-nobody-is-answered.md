# History expired while no write could be answered, so a client that never stopped retrying paid twice

**Status: fixed.**

**How it showed.** An independent check of the core ran three processes with `retain_age = "10s"`. One member was dead. The other follower still synced its write-ahead log, but its
checkpoints hung, so it stopped executing. For 35 s no client got a receipt. A JSON client retried one transfer throughout, without `after`. Its only receipt said "duplicate", and the money had moved twice.

**The cause.** The log's age stood still only while the primary's own execution did. But an answer also [waits for a second replica](protocol-flipped-bit-gives-wrong-receipt.md), and a commit does not.
So the log went on ageing, and the first copy expired before anybody had been told of it. The simulator missed this because its oracle counts all the time with a primary as service.

The simulator then showed four siblings:

- The only follower executes, but confirms every entry too late for its answer.
- The primary executes every entry too late for its answer.
- The primary's state is in doubt, and no peer confirms its repair. It proposes nothing, so its log looked idle, and aged.
- With `retain_size`, writes that nobody could be told of pushed the first copy out of history.

**The fix.** The primary counts the time for which writes have waited since it last answered one in time (`internal/replica/ageclock.go`). A write waits from its execution until a peer confirms it,
even if its answer has been dropped or an earlier primary proposed it. The primary's repair counts as such a wait. After 0.4 s, or after a late answer, the age stands still whenever a write waits.
A log whose writes are all confirmed ages as before, whether it is idle or refuses writes for want of space.

With a limit on size, the primary also proposes no operations after 2 s of such waiting, until a peer has caught up (`checkUnconfirmedHistory` in `internal/replica/sequencer.go`). Checkpoints and changes of settings still pass.

**A gap in that fix.** Another independent check used `retain_size`, and a follower whose syncs took 1 s, so that it confirmed every large batch too late. Each late confirmation let the whole queue through.
For 60 s nobody got a receipt, and five payments of 1 left a balance of up to 15. Our test had tried a late follower only with a limit on age.

Now a stall that outlasts the first such release opens a circuit breaker (`internal/replica/stallprobe.go`). The primary proposes empty entries, which add no history, until one is confirmed in time.
It then tries one entry of the smallest waiting batches. Once such trials add up to 1/64 of the limit, they back off exponentially. An answer in time, to any client, ends the stall.
So a client that is unlucky while others are answered has only the usual window.

**A stall that the breaker caused.** A third check found that a lone client was never answered again, if each write took just over half of the time allowed. Its batch waited for the empty entry, was then the trial, and so was late.
Batches that have waited for an empty entry are now refused, and a retry is the trial. `TestAStallEndsForALoneClientWhoseWritesTakeOverHalfOfTheirTime` fails without that. The check's script went from 0 of 35 writes answered to 49 of 50.

**The tests** are in the simulator: `TestNothingExpiresWhileNoWriteCanBeAnswered`, `TestLargeBatchesUseLittleHistoryInAStallThatStillEndsPromptly`, `TestTheLogDoesNotAgeWhileThePrimaryCannotFinishARepair` and `TestAnIdleLogAgesAgainOnceItsWritesAreConfirmed`.
The first catches the mutants `log-ages-while-answers-stall`, `late-answers-age-the-log` and `late-answers-push-history-out`.
`TestTheLogStopsGrowingWhileTheOnlyFollowerHangs` catches `unanswered-writes-push-history-out`.

**The cost.** History lasts longer by the length of such a stall, and a little longer wherever a confirmation takes over 0.4 s. With a limit on size, writes in such a stall are refused, where they used to commit and end as unknown.
The first 2 to 4 s of a stall's writes, and its trials, still count towards that limit.
If the follower was prompt for empty entries but late for real ones, and the trials have begun to back off, writes can be refused after its recovery for as long again as the stall had lasted.
A batch of at most half the size of the smallest trial does not wait, and its answer ends the stall for everybody.
No format or message changes, and the fix holds whenever the primary runs this build.
