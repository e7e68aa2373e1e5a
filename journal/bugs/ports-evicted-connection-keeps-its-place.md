# A connection that was evicted just as it authenticated could keep its place under `max_connections` for ever

**Status: fixed.**

**How it showed.** An independent check found the race by reading, after it had seen one false "max_connections is reached". Nobody has reproduced it over sockets.

**Cause.** Package `preauth` chooses a connection to evict or expire, and closes its socket a moment later. In between, the connection could authenticate and be parked in the poller.
Nothing wakes a parked connection whose socket is closed beneath it, so nothing released its place.

**Fix.** Leaving the limiter is one atomic decision. `Authenticated` returns false if the limiter took the connection first, and both ports then close it themselves. The timer of a connection that has authenticated does nothing.

**Test.** `TestAConnectionThatWasEvictedCannotAuthenticate` in `internal/front/preauth`.

**Cost.** None.
