# On starved processors a front's thread read no socket, and the front lost its lease

**Status: fixed.** The thread of 862f73da has the bug too.

**How it showed.** `TestAFrontThatStaysSaturatedSendsAwayTheClientsThatItRefuses` failed three times in CI, and `TestAFrontWhoseThreadLagsSaysSo` failed at a load average of 200. The front said that it could not read the revocations.

**Cause.** A thread runs the tasks that are waiting, and then reads its sockets. If a task runs for a millisecond, as any task does that loses its processor, a new goroutine takes over.
That goroutine began a new round, which included the tasks that had been added meanwhile. So with one such task in each round, the sockets were never read.

**Wrong guess: that the poll's timeout was the cause.** Polls [now overlap](../a-saturated-front.md#the-lease), and both tests still failed.

**Fix.** A round keeps its end when it changes hands. Both tests then passed four times of four at the same load, each in under 6 s.

**Test.** `TestSocketsAreReadThoughEveryTaskLeavesAndAddsAnother`.
