# A read of the log through an expired position succeeded with no records

**Status: fixed.**

**How it showed.** An independent check of the clients let five records expire into the archive. `tail --through 5 --account a` printed nothing and exited with 0. Without the filter it said that the log had not reached position 5.

**Cause.** The default start was the oldest retained position, even if that lay after the end.

**Fix.** As [for statements](money-statement-through-the-last-expired-position-is-empty.md): if the end has expired, the read starts with the archive, or fails with `ExpiredError`.

**Test.** `TestAReadThroughAnExpiredPositionIsNotEmpty`.

**Cost.** A read with an end and no start fetches one more page.

**A gap in the first fix.** An independent check of the fix found that the extra page waited a second if nothing was retained. A replica now answers that request at once, and the test has a deadline.
The check also got empty reads when the end expired between that page and the read. The read now starts at the position that the page showed (`TestAReadThroughAPositionThatExpiresMeanwhileIsNotEmpty`).
