# An oversized JSON body or stream frame could get a closed connection in place of `INVALID`

**Status: fixed.**

**How it showed.** An independent check sent requests over the limit, and sometimes got no answer. Nothing commits, but the client cannot know that, and may retry for ever.

**Cause.** The server answers as soon as the limit is passed, and closes the connection with input unread. A client that is still sending gets a reset before it reads the answer.

**Fix.** The port discards what the client is still sending, for at most the time that a body may take to arrive.

**Test.** `TestAnOversizedJSONBodyIsAnsweredAsInvalid` and `TestAnOversizedStreamFrameIsAnsweredAsInvalid`.

**Cost.** After a malformed frame, the connection closes a second later.

**A gap in the first fix.** An independent check of the fix found that curl lost the answer over HTTP/2, where the body was not discarded (`TestAnOversizedBodyIsReadToItsEndOverHTTP2`).
