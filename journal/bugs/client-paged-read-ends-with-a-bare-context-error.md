# A paged read could end with an error that matched neither `ErrRefused` nor `ErrUnknown`

**Status: fixed.** Found by an independent check of the core, in which `Statement` twice returned a bare "context deadline exceeded".

**Cause.** When its context ends, a reader cancels the request for the next page, and returns that request's error. If the page had just arrived, there was no such error, and the reader returned the context's own.
`Statement`, `PastBalance`, `ReadLog` and the reads of cuts share that loop.

**Fix.** That error now matches `ErrRefused` too (`client/reader.go`). A reader that follows the log still ends with the context's own error, as its documentation says: that is its usual end, and programs may compare it with `==`.

**Test.** `TestAReadThatEndsBesideAPrefetchedPageIsRefused` in `client`.

**Cost.** None.
