# A replica crashed at its start under a limit on its data segment

**Status: fixed.**

**Found by** an independent check of the server.

**How it showed.** Under `ulimit -d` or `LimitDATA` of 2 GiB, even a blank replica died with "out of memory" before it opened a port. A front reserved 1 GiB in the same way.

**Cause.** `hugepages.ForHeap` allocates the heap's addresses in order to mark them. Untouched addresses count against that limit, against `RLIMIT_AS`, and against strict overcommit.

**Fix.** It marks nothing under any of the three. Marking only as much as fits was rejected: Go never unmaps its heap, so the id index, which maps memory of its own, would fail later instead.

**Test.** `TestAProcessSurvivesUnderALimitOnItsData` in `internal/base/hugepages`.

**Cost.** Under such a limit the heap has small pages, unless the kernel gives huge ones to every process. That was 9% of a front's time. A control group's limit changes nothing.
