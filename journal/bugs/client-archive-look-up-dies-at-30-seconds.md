# A gRPC call was reset after 30 s, whatever its deadline

**Status: fixed.**

**How it showed.** An independent check of the clients looked up 2,048 expired ids in a slow bucket, with a deadline of 120 s. The stream was reset at 30 s. The same call as JSON succeeded after 40 s.

**Cause.** The limit on unread responses began before the handler ran. Over HTTP/2 it resets a stream even if nothing has been written.

**Fix.** That limit begins when the response is ready.

**Test.** `TestTheLimitOnUnreadResponsesDoesNotEndASlowCall`. To see it fail, the old code was given the test's shorter limit.

**Cost.** None.
