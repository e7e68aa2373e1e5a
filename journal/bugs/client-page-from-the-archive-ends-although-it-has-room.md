# A page of the log that began in the archive ended although it had room

**Status: fixed.** The outside checker's rule `short-page` found it, in [the whole promise check](../checks/whole-promise-check-of-175f6a93.md).

**How it showed.** With an archive and a short retention, a page lacked writes that had been acknowledged before the call, and the same page had more a moment later.
`at_end` was rightly false, so a reader that went on lost nothing.

**Cause.** A page from the archive made only one read. That read ends after 32 small segments, after a large one, or where retained history begins.

**Fix.** Such a page is filled by the same loop as any other, and goes on into retained history.

**A page may still end early.** A quiet log has a segment for each record, so a full page can take thousands of requests, and a reader with a deadline would never get one.
So the reads after the first have one second, or half of the reader's time if that is less. If one of them fails or is late, the reader gets the records so far, without `at_end`.
Failing the page instead would also hide the records before a gap or a lost segment.

**Test.** `internal/front/api/archived_page_test.go`. One run of `black-box/archive` on three replicas passed with the fix, but one without it passed too.

**Cost.** A page from the archive may hold its turn for up to a second longer. `Tail` still makes one read for each page.
