# Saturated fronts send connections away faster than they can take them back

**Status: open.**

**Found by** a run of 40,000 grpc-go sessions on separate machines, whose host took half of the fronts' processor time.

**How it shows.** With two of a site's four fronts five times slower for 12 s, 1,790 of 480,000 writes timed out. With all four four times slower for 10 s, 4,178 of 400,000 failed.
A session whose two fronts are both slow loses both connections, and its calls then wait for handshakes.

**Cause.** After 3 s of lag, `followShedding` sheds the connection of every refused call. That suits one slow front beside sound ones. A front cannot see that its neighbours are slow too.

**Possible fix.** Shedding at most 400 connections a second left 295 and 6 failures, in [one run](../the-tail-of-a-crowd.md#a-starved-site). It has not run against `fronts-starved`, where one front must empty quickly.

**Test.** `TestASaturatedFrontShedsItsConnectionsGradually` in `internal/front/api` is expected to fail.
