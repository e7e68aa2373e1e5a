# Status gave the wrong reason for a link that would not carry its backlog

**Status: fixed.** Found by an independent check of fca73a45, which caused it.

**How it showed.** Under heavy writes, a link of 2 Mbit/s was said not to have carried 1.3 Mbit/s. The verdict was right.

**Cause.** Every bad link that the witness had heard of was taken for one of unproven rate. But a replica also lists a link as bad for its backlog.

**Fix.** Such a link keeps its own reason.

**Test.** `TestWhatIsUnprovenIsNotCountedAndIsExplained`, in which the witness has now heard the same as the replica reports.

**Cost.** None.
