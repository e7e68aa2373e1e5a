# Two voters whose monotonic clocks run ten times too fast cause needless elections

**Status: open.** Found by an independent check with wrong clocks. It loses no write.

**How it shows.** Two real voters, with monotonic clocks at 10 and 31 times the true rate, caused repeated elections. The simulator shows only a part of that: two such followers in an idle cluster of three cause two view changes, and then no more. None follows from one fast follower, or from two at four times the rate. Elections that never end were not reproduced.

**Cause.** Inferred, and not traced. A replica measures the election timeout of 400 ms by its own monotonic clock. At ten times the rate, that timeout passes in 40 ms, which is less than the 50 ms between an idle primary's heartbeats. Two such voters of three are a quorum.

**Fix to try.** Estimate the rate of a replica's clock from the times in its peers' beacons, and scale its election timeout by that rate. A slow clock at the primary must not be able to delay a failover without limit. No fix was tried.

**Test.** `TestASoundPrimaryStaysAlthoughTwoMonotonicClocksAreFast`, in `internal/testing/sim`, is expected to fail.

**Cost.** None, since nothing has changed.
