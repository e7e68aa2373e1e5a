# A rebuild waited for a bucket that left some requests unanswered

**Status: fixed.**

**Found by** [tracing a slow return of seats](../checks/untraced-failures-of-the-archive.md).

**How it showed.** On a simulated network, a rebuild of 0.7 s took 4.3 s if one request to the bucket hung, and 57 s if one in a hundred did.

**Cause.** Peers helped only once the archive had sent nothing at all for a timeout. Its answers about newer segments kept it trusted, so a hung piece was reserved for 10 s, and then asked of the archive again.

**Fix.** Peers help as soon as any one piece is overdue.

**Test.** `TestARebuildDoesNotWaitForOneRequestThatHangs`, in `internal/replica/rebuild`.

**Cost.** After each request that takes over 250 ms, the followers serve for 10 s as if there were no archive. So a bucket with such a tail spares them less.
