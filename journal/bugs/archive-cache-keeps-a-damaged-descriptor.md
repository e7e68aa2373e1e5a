# A replica kept a damaged descriptor in its cache, and failed old reads after the object was mended

**Status: fixed.**

**How it showed.** An independent check damaged some of the archive's objects for a few seconds, and put them back. Two of seven replicas then still failed look-ups of expired ids half a minute later. No answer was wrong.

**Cause.** The cache stores small reads before anything verifies them. A read of records cleared it on meeting damage, but the search for a time, and the search for a restored log's inherited segment, did not.

**Fix.** Every read of a descriptor or segment through the cache passes its error to one function, which clears the cache if an object is damaged or missing.

**Test.** `TestReadsResumeOnceADescriptorIsMended` in `internal/archive/history`.

**Cost.** Old reads are slower while some keep meeting a lost object.
