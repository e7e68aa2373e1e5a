# A Go client with one address never got a page that took over ten seconds

**Status: fixed.** Found by an independent check of the Go client.

**How it showed.** At 320 kbit/s, `tail --follow` printed nothing, and dropped its connection every ten seconds.

**Cause.** Only a whole response counted as progress, so the client abandoned a link in the middle of one.

**Fix.** Bytes of a message that is still arriving count too. A whole answer to a ping still does not, so a replica that answers only pings is left as before.

**Test.** `TestAResponseThatTakesHalfAMinuteIsAwaitedOnOneConnection`.

**Cost.** None.
