# A primary that had been suspended with its clocks posted an expired hold

**Status: fixed.** Found by reading [an earlier fix](core-outdated-bound-on-the-time-posts-an-expired-hold.md).

**How it showed.** In a test, two replicas were cut off, so no other primary could be elected. The primary was suspended for 30 s with both its clocks. A post that reached it as it woke was applied 20 s late.

**Cause.** A reading's age is measured by the machine's own monotonic clock, so the old readings seemed fresh. Until a peer's message arrives, such a machine is in the very state of one that was never suspended. So no fix can do without a round trip.

**The first fix** had two parts.

- A write with posts first waits for an empty quorum read. The answers carry readings that are newer than the write. In a bare quorum, a follower's request also carries its reading to the primary.
- A reading stops bounding the time once f peers' monotonic clocks have gained 0.1 s on this machine's since it arrived. Otherwise two peers that failed during the suspension would outvote the new readings.
  At first only a leap between two successive readings counted. A backlog of beacons that had waited in a connection has no such leap, so the gains now add up.

**Its gap.** The last messages of those two peers may be delayed by the whole suspension, and arrive after the other peers' gains, but before the entry is dated. Their readings then count as new.

Two rules were built for that, and neither was kept. Each was run for 6,000 steps of the clock's test cluster, in which two of five machines had both clocks jump by a day. That fault must stop no post.

| The rule | The marked test | The same, if the two peers fail 0.3 s into the suspension | Steps in which posts are in doubt |
|---|---|---|---|
| The first fix | Fails | Fails | 2 |
| Add to this machine's wall clock what f peers' monotonic clocks have gained on it | Passes | Passes | 5,998; and 5,999 with one wrong machine of three |
| An outdated peer counts again only once its beacon echoes a later time | Passes | Fails | 12 |

The first rule takes f wrong peers for a suspension, and so refuses posts for as long as their clocks are wrong. The second trusts an echo, which includes time that passed at the peer, so a delayed beacon can seem prompt.

No rule over beacons can do both. A primary that has woken, with two right peers and two delayed ones, sees just what a right primary sees when two peers' clocks have jumped. It must refuse the post in one case, and apply it in the other.
Only an answer to a question that was asked after the post arrived tells them apart.

**Fix.** [The primary asks the clocks after a post arrives](../ask-the-clocks-after-a-post-arrives.md), counts only the answers, and waits for more than a quorum's while they disagree. The gains are gone.

**Test.** `TestFramesThatWaitedOutASuspensionLetNoExpiredHoldBePosted`, in `internal/replica`, posted the hold in 4 of its runs before the fix. `TestReadingsThatWaitedOutASuspensionDoNotBoundTheTime` is in `internal/consensus/clock`. No script shows the bug on real processes.

**Cost.** A write with a post waits for one round trip of the primary's quorum, and other writes may overtake it. At version 6 its gateway also makes a read, as before.
