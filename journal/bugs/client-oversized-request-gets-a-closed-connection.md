# An oversized JSON body or stream frame can get a closed connection in place of `INVALID`

**Status: open.**

**How it showed.** An independent check sent requests over the limit, and sometimes got no answer. Nothing commits, but the client cannot know that, and may retry for ever.

**Cause.** The server answers as soon as the limit is passed, and closes the connection with input unread. A client that is still sending gets a reset before it reads the answer.

**Fix to try.** Discard input for a bounded time before closing.

**Test.** `TestAnOversizedJSONBodyIsAnsweredAsInvalid` and `TestAnOversizedStreamFrameIsAnsweredAsInvalid`, in `internal/api`, are marked as expected to fail.

**Cost.** None yet.
