# With the advised deadline, every `ReadLog` at the end of an idle log failed

**Status: fixed.** Found by an independent check of the API.

**How it showed.** With a deadline of one second, 20 of 20 polls got `deadline_exceeded` in place of an empty page.

**Cause.** The call waited a whole second for more records, whatever its deadline.

**Fix.** It waits for at most half of the time that is left. So does a read on the batch stream that gives its timeout.

**Test.** `TestAPollAtTheEndOfAnIdleLogIsAnsweredWithinItsDeadline`. `TestAnswersHaveTheCodesThatTheProtocolsPrescribe` had used this bug to get a late read, and now hangs the replica instead.

**Cost.** A reader with a short deadline polls more often.
