# A replica whose clock stood still made a restarted peer exit, as if its slot were taken

**Status: fixed.**

**How it showed.** [A review](../checks/wider-faults-on-the-new-rules.md) saw a sound process exit with "another live process holds this slot". There was no such process. A peer's monotonic clock had stopped.

**The cause.** A replica takes a process for alive until an election timeout has passed without a message from it. By a clock that stands still, a dead process is alive for ever. Its successor was told so for five seconds, and exited.

**The fix.** A replica reports a slot as taken at most eight times for each sign of life from the slot's holder. That is too few to make a process exit.
A first fix allowed one report for each reading of the clock. That still left the exit if the clock ran, but at under a twelfth of the true rate.

**Why the tests missed it.** The simulator excused that exit while any clock was stopped. It no longer does.

**The tests** are the script `stopped-clock-sees-no-twin`, and `TestASlowClockDoesNotTakeADeadProcessForATwin`, which failed with the first fix.

**The cost.** None.
