# A replaced machine can still take its slot back in three cases

**Status: open.**

**Found by** reading [the fix for the usual case](core-replaced-machine-takes-its-slot-back.md).

**How it shows.** A replica is moved by `member set`. While its successor is down, the old machine starts, and the peers reach it at the address in their cluster files.
It catches up and is seated, so the successor finds its slot held. Stop the old machine, and start the successor again.

**Cause.** `hasSuccessorElsewhere` (`internal/consensus/vsr/recovery.go`) stops a process only if three things are true, and each case lacks one.

| The old machine | What is lacking | The sound case that looks the same |
|---|---|---|
| Has a blank disk | Its disk has been seated | A new machine, to which a stalled cluster was pointed by SIGHUP |
| Has the new address in its cluster file | The log gives another address than that file | An earlier disk that is mounted again |
| Has a successor that never voted | The log names another disk | A disk that was moved to another address by SIGHUP |

Dropping any condition would stop its sound case. The second case also needs `--listen-peer`, since a process otherwise binds the address in its file.

**What was tried.** A peer that had connected at the logged address forgot the address in its cluster file. On five real processes, with one run for each cell, the old machine was seated as follows.

| The old machine | Today | With the change | With it, after the peers have restarted |
|---|---|---|---|
| Has a blank disk | Yes | No | Yes |
| Has the new address in its cluster file | Yes | No | Yes |
| Has a successor that never started | Yes | Yes | Yes |

The change stayed out. It mends two runs of six, and the first of those is also a sound step of the runbook: a blank machine to which the old host name has been pointed must be seated.

**Why no rule on today's facts helps.** A blank machine at the file's address, while the logged address is silent, has the same disk, files and messages whether the operator meant it or not.
Either the operator must say so, by a `member set` that becomes compulsory, or the seated process must yield when one appears at the logged address. The second was judged only by reading: after a move by SIGHUP, it would let an old machine evict a sound voter.

**Test.** `TestAReplacedMachineNeverTakesItsSlotBack` in `internal/replica` is expected to fail, in each of the three cases. Its last two have the same steps as sound cases of `TestAnOldDiskGetsItsSlotBackUnlessTheSlotHasMovedToAnother`, so a fix must add whatever tells them apart.
