# A Go client with `InOrder` never returned to a replica that had been degraded

**Status: fixed.**

**How it showed.** A review suspected it, and a test confirmed it: the client stayed in a distant site for good. Without `InOrder`, it returned only after up to ten minutes.

**Cause.** The client leaves a degraded replica, and so does not hear that the replica has recovered. Only the measurements of round trips told it, and `InOrder` turns those off.

**Fix.** The client asks a degraded replica for its health after 2 to 4 s, and then at growing intervals of up to a minute. It also heeds the report on each new connection.

**Test.** `TestAClientReturnsToAReplicaThatIsNoLongerDegraded` in `client`.

**Cost.** Each client that has left a degraded replica makes a handshake with it once or twice a minute.
