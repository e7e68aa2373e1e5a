# Status said "available" while the primary refused every write as late

**Status: fixed.**

**How it showed.** In the simulator's seed 8800182 at d036919d, the execution of every voting follower hung. No write was answered, and status went on saying "available".

**Cause.** Status found a stall by the writes that wait. The last confirmation had been slow, so the primary expected every new write to miss its deadline, and refused it at once. No write was left waiting.

**Fix.** Such a refusal counts as a wait, while earlier entries are unconfirmed. As before, there is a stall only if no replica has answered a write for two seconds.

**Test.** `TestStatusShowsAStallWhileEveryWriteIsRefusedAsLate`.

**Cost.** None.
