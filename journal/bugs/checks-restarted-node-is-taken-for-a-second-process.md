# Tests of the node failed now and then, because a restarted node gave up its slot after one second

**Status: fixed.**

**How it showed.** On a starved machine, `TestAPanicEndsTheProcessThoughTheCallerRecovers` and `TestEveryReplicaIsWipedInTurn` each gave up waiting for a restarted node to vote. Every test in `internal/server/node` that restarts a node could fail in this way.

**Cause.** The tests were wrong. They shortened `Tuning.Taken` to 1 s. Under jitter the election timeout grows to 1.2 s, and for that long the primary reports the stopped process as alive.
So the new process took itself for a second one in the slot, and stopped. A real replica waits 5 s or 12 election timeouts, whichever is longer, and that cannot be configured.

**Fix.** The tests use the default.

**Test.** Those tests. With the fix, the package passed 12 runs of 12 on the same machine, while its process was also paused at random for about a second.

**Cost.** None. One test takes 8 s longer.
