# At version 4, a blank member serves a copy of the cluster although the real cluster dials it

**Status: open.** Finalising cluster version 5 ends it.

**How it showed.** In [an independent check](../checks/check-of-payments-and-the-client-port.md), two blank members had a cluster file that pointed at a running copy with the real certificates.
They served the copy at the real addresses for all 12 s, and 413 acknowledged writes are not in the real log. At version 5 they never served.

**Cause.** At version 5 each frame names its sender's generation, so the member [asks the stranger for its branch](../no-replica-changes-branch.md). A frame of version 4 names none. The real primary probably looks like a deposed one; that was not traced.

**What remains.** No fix was tried. [Earlier proofs of forks](stall-false-proof-of-a-fork.md) at version 4 halted sound clusters.

**Test.** `TestInVersion4ABlankMemberStopsServingACopyOnceTheRealClusterDialsIt` is expected to fail.

**Cost.** None, since nothing has changed.
