# A replica whose clock stood still made a restarted peer exit, as if its slot were taken

**Status: fixed.**

**How it showed.** [A review](../checks/wider-faults-on-the-new-rules.md) saw a sound process exit with "another live process holds this slot". There was no such process. A peer's monotonic clock had stopped.

**The cause.** A replica takes a process for alive until an election timeout has passed without a message from it. By a clock that stands still, a dead process is alive for ever. Its successor was told so for five seconds, and exited.

**The fix.** A replica reports a slot as taken only once for each reading of its own clock.

**Why the tests missed it.** The simulator excused that exit while any clock was stopped. It no longer does.

**The test** is the script `stopped-clock-sees-no-twin`.

**The cost.** None. A clock that runs, but at under a twelfth of the true rate, can still cause the exit, and starting the replica again is safe.
