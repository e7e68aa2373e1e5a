# Status said that two replicas may fail, and when they did, the new primary kept losing its two followers, whose processors were slow

**Status: partly fixed.**

**How it showed.** An independent review found it in the simulator. Two followers of five had processors that handled about a third of what the links carry, and writes were slowed to keep them as spares.
The primary and one other failed. The last fast replica was elected, stepped down, and was elected again, and no write was answered in five seconds.

**Cause.** A follower answers nothing while its loop works through one turn's frames. If a turn lasts an election timeout, and the quorum needs that follower, the primary steps down. Two things make turns that long:

1. The new primary began with the window that it had earned beside a fast quorum. As soon as the followers had caught up, it proposed 640 KB at once, in entries of the full size.
2. In a surge, the slow followers also spend their processors on forwarding their own clients' writes.

**Fix.** For the first cause only: a new primary whose first entry takes over half a second to commit returns to slow start (`restartIfQuorumLags` in `internal/flow/credit.go`). In the run that first showed the bug, writes now stop for 3.6 s.

**Test.** `TestANewPrimaryWhoseQuorumLagsBeginsWithASmallWindow`.

**Cost.** After such a failover, the window needs a few round trips to grow.

**What remains.** The second cause, and needless changes of view while the followers catch up. With loads of up to twice the links' capacity, the longest stop in 18 runs was 4.5 s. When the load rose to three to eight times
that capacity at the moment of the failure, 6 runs of 24 stopped for over five seconds. Status cannot foresee a surge, so a fix must bound the work of one turn, or have a follower refuse clients while its quorum waits for it.
Neither was tried. `TestStatusKeepsItsWordBesideSlowProcessorsInASurge` is expected to fail.
