# With a link between followers cut, status said "2 more may fail" and "safe to stop", and doing so stopped all writes

**Status: fixed.**

**How it showed.** The link between the west and the south was cut, and the primary was in the east. Status gave no advice. When the east was lost,
the three that remained could not reach each other.

**Cause.** Status counted the voters that the present primary hears. Our tests only ever made followers slow, and never cut links between them before asking.

**Fix.** Each member reports in its beacons the members to which its link is bad (`health.Monitor.BadLinks`). A link is bad if beacons fail in either direction,
if their usual round trip is too long for an election, or if the connection for entries has delivered nothing for 1.5 s. Followers send each other nothing on that
connection, so members now exchange an empty probe on it twice a second. Every 10 s they also send 1,500 bytes with the bulk data, to find a path that drops full packets.
"k more may fail" is the largest k for which any k failures leave a quorum whose voters *all* have good links
to each other (`status/spare.go`). One voter that reaches the other two is not enough, because only the voter with the best log can win. "Safe to stop" and the
advice about sites use the same rule, and the advice names the bad links.

**Test.** `TestStatusReliesOnNoLinkThatDropsLargeFrames`, `TestStatusReliesOnNoVotersWhoCannotTalk` and `TestTheOnlyReplicaThatReachesAllOthersIsNotSafeToStop` in the simulator; `TestAssess` and `TestOnlyTheEndsOfABadLinkAreSafeToStop`.

**Cost.** Two new fields in the beacon, and `bad_links` in status. An older build ignores the fields, and answers the probes. After a start, the count of spares rises
about 0.3 s later than the count of voters, or 2 s later if the first large probe is lost.

**A second fix.** A path that began to drop full packets took up to 12 s to show, and one that dropped only frames of over 3 KiB, the size of the largest probe, did not show.
Status then allowed two failures, after which writes were still failing 10 s later. A link between followers now counts only while [a recent canary](../spares-need-evidence.md), which has a jumbo frame, proves it.
`TestStatusReliesOnNoLinkThatDropsFramesWhichItHasNotTested` shows both cases.

**Review.** An independent review found that a member stopped sending its large probes while it had no primary, or reached only a quorum. Twelve seconds later its peers took those sound links for broken.
With two of five replicas down, status told the operator to mend the network among the other three. With the link between two sites down, the third site no longer seemed better connected, so the primary never moved there,
and two healthy replicas served no clients. In those states the probes now skip only a link that has a queue (`TestStatusBlamesNoLinkWhileOnlyAQuorumRuns`, `TestThePrimaryMovesToTheSiteThatReachesAllOthersHoweverLate`).
