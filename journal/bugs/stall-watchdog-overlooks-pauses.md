# A replica whose loop finished no turn between pauses of its process stayed ready for ten seconds or more

**Status: fixed.** A review of the tests found it.

**How it showed.** `TestAFollowerThatFinishesNoTurnLosesItsClients` passed only because the simulator had a watchdog of its own, which counted elapsed time.
With the server's rule, writes through that follower fail for 9.9 s.

**Cause.** The server's watchdog waited for thirty of its own checks, so that a pause would not pass for a stuck loop. A process that runs only for moments makes one check after each pause.
With pauses of 400 ms, thirty checks take 12 s. One verdict decided both liveness, which must overlook pauses, and readiness, which must not.

**Fix.** `health.Watchdog` gives two verdicts, and both the server and the simulator run it. A loop that has finished no turn for 3 s is not ready. Each pause counts for at most 1.5 s of those,
so one pause of any length changes nothing. Liveness still takes thirty checks. The watchdog also watches the loop's ticks, and no longer its status, which changes only at every fifth tick.

**Tests.** `TestALoopThatFinishesNoTurnBetweenPausesIsNotReady` stops a real process with signals. Without the new verdict it fails, and so does the simulator's test, whose writes now fail for 3.3 s.
`TestOneLongPauseIsNoStuckLoop` and `TestAWatchdogCountsPausesAgainstReadinessAlone` guard the other side.

**Cost.** A replica whose first turn after a long pause takes over 1.5 s is not ready until that turn ends.
