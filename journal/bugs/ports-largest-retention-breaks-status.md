# After a retention age of over 292 years was set, `status` said that no replica answered

**Status: fixed.**

**How it showed.** The age was set through the API. Writes went on committing, but the Go client could read no replica's status.

**Cause.** A status travels as doubles. The largest 64-bit integer is rounded up to 2^63, which the client then failed to decode.

**Fix.** The client clamps every number to the range of an int64. That also mends a cluster whose log already holds such a setting, which a bound in the API would not.

**Test.** `TestStatusCanBeReadWithTheLargestSettings` in `client`.

**Cost.** None.
