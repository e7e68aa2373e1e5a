# Three running voters never elected a primary if one had a thin link, because their polls filled it

**Status: partly fixed.**

**How it showed.** The link into one follower carried 16 KiB/s. After two others had failed, the rest sent 49,000 bytes a second of polls and reports into that link, and elected nobody in two minutes.

**Cause.** A voter without a primary polled every 10 ms, however late the reports were. Once the queue was longer than an election timeout, every report answered a poll that had been replaced.

**Fix.** A voter repeats a poll to a peer no sooner than the worst recent round trip of beacons to that peer, which wait in the same queue, and no later than half an election timeout.
On sound links nothing changes. Two other ways were tried. Backing off by time alone also delays an election after a partition. A window of unanswered polls cannot tell a full link from a cut one.

**Test.** `TestThreeVotersElectAPrimaryOverAThinLink`. Writes resume after 2.9 s.

**Later: a trial's first probe.** That time had grown to about 5 s, and the test passed or failed by the lengths of the hashes in its messages. With twelve different state hashes it failed eight times.
The new primary asked a follower for a trial, whose first probe took half a second of the thin link that the backlog needed. Likewise an old primary's own trial failed
`TestAnOldPrimarysTrialDoesNotDisturbItsSuccessor` with two of the twelve. In a bare quorum a trial now begins with one packet, which costs it one more round trip. Both tests pass with all twelve,
and writes resume after 4.2 to 4.6 s.

**Cost.** For 1.6 s after a peer has been slow to answer, an election that needs it may begin up to 0.2 s later.

**What remains.** A link that heartbeats and beacons nearly fill keeps no primary for long. On real processes at 150 kbit/s, where framing adds to every message, primaries are now elected and lose their quorum
again: two runs had gaps of 5 and 10 s. [Status does not count such a voter](known-status-overstates-spares-on-thin-links.md). A quarter of the beacons on a late link was tried, and helped at no rate from 5 to 14 KiB/s. Heartbeats and keepalives alone take 4.5 KB/s,
so the follower still has several seconds of backlog when the others fail. A seventh of the beacons, also with a quarter of the heartbeats on a congested stream, did not help at 8 KiB/s either:
the follower had under half of the log when the others failed.
`TestThreeVotersKeepAPrimaryOverAVeryThinLink` shows it at 8 KiB/s, and is expected to fail.

A count of that test's frames shows why. Before the failure, the link of 8.2 KB/s is offered 19.4 KB/s: 9.0 of beacons, 5.0 of entries, 3.1 of heartbeats and keepalives, 1.4 of reports, and 1.0 of probes and hashes.
Even with no beacon at all, the link would be full. The follower has 21 entries of 67 when the others fail, and no primary is elected in the next 5 s.
[Smaller messages and fewer copies in a bare quorum](stall-grey-primary-of-a-bare-quorum-stays.md) did not help, since the queue forms earlier. A fix must make every periodic message wait until the last has arrived.

**That was then built,** in two parts. On a congested stream, a heartbeat waits for the reply to the last for up to 1 s, and a keepalive for up to 0.2 s. Beacons to a peer whose round trip exceeds 0.1 s are spaced by up to 0.7 s.

| Rule | Writes stop at 8 KiB/s for |
|---|---|
| Either part alone | Over 5 s |
| Both, and a beacon waits for the echo of the last | 4.5 s |
| Both, and beacons are two of the worst recent round trips apart | 2.8 s, and 1.3 s at 16 KiB/s |

The last rule was not kept, because it worsens [a fault on a faster link](stall-grey-primary-of-a-bare-quorum-stays.md). In three of the five runs of `TestTrialsEndAfterAHandoverOnAVeryThinLink`, writes still failed at the end, after 50 s.
Without the rule, one run fails, for 46 s. Why was not traced.

The second rule is the fix left to try. With it, both of those marked tests pass, and so do 22 other tests of thin links and jitter. It was not kept, because it changes the messages on every congested link,
and has not been through the sweeps of credit and grey faults, or the score. One hazard is known: beacons 0.7 s apart are too rare for `Monitor.Alive`, which needs one in each election timeout.
