# Tests of the commands failed now and then, because they assumed that a first call is sent only once

**Status: fixed.**

**How it showed.** On a starved machine, `TestScripts/dev` and `TestPages` each failed once. A first write printed the right receipt, followed by "(already committed)".

**Cause.** The tests were wrong. If a replica takes about 0.6 s to answer, the client sends the call to another, and [the receipt may then be marked as a duplicate](../../docs/api.md). One slow sync is enough.

**Fix.** A write's receipt may end with those words in `dev.txtar` and in the pages' console blocks. The rest of the line must match as before, and a real retry must still have the words.

**Test.** Those tests. `Example_onlyADuplicateIsAlreadyCommitted` now shows, with no cluster, that no other receipt has the words.

**Review.** [An independent review](../checks/review-of-the-flaky-tests.md) found that a command which sent every write twice now passed. So `TestPages` also requires that some new write lacks the words, and that a page shows them for a retry.

**Cost.** None.
