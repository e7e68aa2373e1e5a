# Status said that two replicas may fail, and when they did, the new primary kept losing its two followers, whose processors were slow

**Status: fixed.**

**How it showed.** An independent review found it in the simulator. Two followers of five had processors that handled about a third of what the links carry, and writes were slowed to keep them as spares.
The primary and one other failed. The last fast replica was elected, stepped down, and was elected again, and no write was answered in five seconds.

**Cause.** A follower answers nothing while its loop works through one turn's frames. If a turn lasts an election timeout, and the quorum needs that follower, the primary steps down. Two things make turns that long:

1. The new primary began with the window that it had earned beside a fast quorum. As soon as the followers had caught up, it proposed 640 KB at once, in entries of the full size.
2. In a surge, the slow followers also spend their processors on forwarding their own clients' writes. Nothing commits, so a gateway's burst allowance is all that bounds them.

The election timeout grows with jitter, but just after a failure the jitter still described the fast replicas that had failed.

**Fix.**

- A new primary whose first entry takes over half a second to commit returns to slow start (`restartIfQuorumLags` in `internal/replica/flow/credit.go`).
- A follower that the quorum waits for is not ready until it has caught up. For five seconds more it holds at most 64 KiB of its clients' writes (`internal/replica/stand_in.go`).
- A primary's timeout also grows with the worst recent delay of the quorum that still runs (`quorumDelay` in `internal/replica/health/monitor.go`).

**Test.** `TestANewPrimaryWhoseQuorumLagsBeginsWithASmallWindow`, `TestStatusKeepsItsWordBesideSlowProcessorsInASurge`, and `TestANewPrimaryKeepsFollowersWithSlowProcessorsInASurge`, which failed without either
of the last two changes. Since gateways have had a send window it passes without the stand-in's rule. That rule has `TestAFollowerThatTheQuorumAwaitsTakesFewWrites`, and the mutants
`stand-in-takes-clients` and `stand-in-takes-a-burst`. At six to eight times the links' capacity, writes stop for about three seconds, and there is one election.

**Cost.** After such a failover, the window needs a few round trips to grow, and the stand-in's clients are refused or move. A primary whose quorum has just been slow to answer may take
up to 0.8 s longer to step down, which is the bound that the timeout already had.

In such a surge most writes are still refused as overloaded, so one client may need over five seconds for its own answer.

**Review.** An independent review tried twelve more surges, and none needed the stand-in's rule to stay within five seconds. The rule shortened the longest stop from 3.3 to 2.9 s, and was kept for that margin.

A later review ran 60 surges with other seeds, at 42% to 60%. In four of them the new primary stepped down once, and was elected again within 0.2 s. Its followers had been idle during the election, so its timeout had not grown,
and their first turn over the backlog took longer than 0.4 s. Writes stopped for at most 2.9 s. A new primary now has the longest timeout until its first entry commits
(`TestANewPrimaryHasTheLongestTimeoutUntilItsFirstEntryCommits`). So one that is cut off in that moment steps down up to 0.8 s later.
The longer timeout counts only from a quorum's first answer in the view. A further review paused the followers before that answer, and the new primary still stepped down after 0.41 s. So this narrows the case, and does not close it.
What is left breaks no promise. A primary whose whole quorum is paused is right to step down, and the promise is that writes stop for under 5 s, not that there is only one election.
