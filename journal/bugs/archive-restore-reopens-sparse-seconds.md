# A restore reopened the seconds that had closed when receipts were dropped

**Status: fixed.**

**Found by** reading the restore of closed seconds.

**How it showed.** Under `retain-ids`, an unused id from a second with few payments was refused as expired, and could run after a restore.

**Cause.** The timeline did not say that such seconds had begun to close.

**Fix.** The terms record that, and a restore closes those seconds too.

**Test.** `TestASecondThatClosedWhenReceiptsWereDroppedStaysClosed`.

**Cost.** One byte for each change of terms.
