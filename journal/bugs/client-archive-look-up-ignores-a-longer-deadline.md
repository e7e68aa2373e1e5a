# The Go client's look-up in the archive ended at `Options.Timeout`, although its context allowed longer

**Status: fixed.**

**How it showed.** An independent check of the clients gave a look-up 20 s, during an outage of 5 s. It failed after the default timeout of 2 s.

**Cause.** The look-up borrows the reader of pages, which gives each page the default timeout.

**Fix.** The look-up passes its own deadline.

**Test.** `TestALookUpAwaitsTheArchiveUntilItsOwnDeadline`.

**Cost.** None.
