# A replaced machine can still take its slot back in three cases

**Status: open.**

**Found by** reading [the fix for the usual case](core-replaced-machine-takes-its-slot-back.md).

**How it shows.** A replica is moved by `member set`. While its successor is down, the old machine starts, and the peers reach it at the address in their cluster files.
It catches up and is seated, so the successor finds its slot held. Stop the old machine, and start the successor again.

**Cause.** `hasSuccessorElsewhere` (`internal/vsr/recovery.go`) stops a process only if three things are true, and each case lacks one.

| The old machine | What is lacking | The sound case that looks the same |
|---|---|---|
| Has a blank disk | Its disk has been seated | A new machine, to which a stalled cluster was pointed by SIGHUP |
| Has the new address in its cluster file | The log gives another address than that file | An earlier disk that is mounted again |
| Has a successor that never voted | The log names another disk | A disk that was moved to another address by SIGHUP |

**No fix has been tried.** Dropping any condition would stop its sound case. The first and third need a way to tell whether a cluster file is older than the log's address.
The second needs peers to say at which address they reached the process.

**Test.** `TestAReplacedMachineNeverTakesItsSlotBack` in `internal/replica` is expected to fail, in each of the three cases.
