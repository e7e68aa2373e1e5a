# An error of the Go client could end in `%!w(<nil>)`

**Status: fixed.**

**How it showed.** An independent check of the clients saw six such errors.

**Cause.** A wait for a connection added the last error, also if a success had cleared it. The six were not repeated, so this cause is by reading.

**Fix.** The error then says that no replica has answered.

**Test.** `TestAWaitThatEndsBeforeAnyFailureSaysSo`.

**Cost.** None.
