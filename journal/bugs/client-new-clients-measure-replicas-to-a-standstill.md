# Go clients that started together kept the replicas busy with measurements, and their calls timed out

**Status: fixed.**

**How it showed.** An independent review started 2,000 clients with default options in one process, beside five idle replicas with TLS, on a busy machine. They made 84,000 dials, and five of their
2,000 calls failed after 30 s. On a simulated clock, with replicas that needed 5 s to shake hands with all of 250 clients, no call was ever answered.

**Cause.** A new client measures its distance to every replica, each on a connection of its own. A measurement gave up after 3 s, and was repeated within 2 s, with no back-off. So the crowd's abandoned handshakes
kept the queue long for ever. [The fix for crowds that reconnect](stall-go-clients-never-finish-reconnecting.md) missed this, because the lab's clients all set `InOrder`, and so measure nothing.

**Fix.** A process measures each address at most 16 times at once, and the pause after a measurement that timed out doubles, up to four times. The same 2,000 clients then had their receipts in 3 s, after 4,400 dials.

**Tests.** `TestMeasurementsLeaveRoomForTheCallsOfClientsThatStartTogether` and `TestMeasurementsThatTimeOutBackOff`. `TestACrowdOfNewClientsSpreadsOverTheNearestSite` checks that the limit keeps no client from its own site.

**Cost.** In a crowd, a client may connect before it has measured, and move to a nearer replica later. A replica that was frozen or cut off when a client started is measured up to half a minute after it returns.

**Review.** In an independent review, 600 clients started while their nearest site was frozen or dead. All had their receipts in 0.5 s, and had spread over that site 18 s after its return.
