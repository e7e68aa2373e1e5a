# Status said "stalled" for a second after the only replica that took writes had stopped

**Status: fixed.**

**How it showed.** An independent check stopped the one replica to which its client wrote. The cluster was idle and sound.

**Cause.** The primary sees every gateway's writes wait, but only the answers to its own. So it counted seconds of waiting, which only the other gateway's beacons contradicted. Those beacons expired 1.2 s before the count did.

**Fix.** When a gateway falls silent whose last beacon said that it was answering, waits count only from that beacon.

**Test.** `TestTheLossOfTheOnlyBusyGatewayIsNoStall`, which also demands that a real stall shows.

**Cost.** If a gateway fails in the first two seconds of a real stall, status shows the stall up to two seconds later.
