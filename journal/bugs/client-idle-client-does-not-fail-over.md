# A Go client that had been idle for longer than the duplicate window did not fail over

**Status: fixed.**

**How it showed.** The client's replica froze. A transfer with a new id ended as unknown after 0.3 s, although four replicas were sound.

**Cause.** Once an attempt was in doubt, the client allowed no horizon beyond the last position that it had heard of before that attempt. In an idle client, that position had expired.

**Fix.** The bound is now the horizon at the call's beginning, which the next replica tells the client. See [the late retry](client-retry-inside-window-pays-twice.md).

**Test.** `TestAClientThatWasIdleForLongerThanTheWindowFailsOver`. **Cost.** None of its own.

**Review.** An independent review found that this fix let [a suspended client pay twice](client-suspended-client-pays-twice.md). The old bound is back, and a quiet client now renews its position before a write.
