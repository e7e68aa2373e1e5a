# A replaced machine kept its slot from its successor in three cases

**Status: fixed.** The fix covers moves that are made from cluster version 8 on.

**Found by** reading [the fix for the usual case](core-replaced-machine-takes-its-slot-back.md).

**How it showed.** A replica was moved by `member set`. While its successor was down, the old machine started, and the peers reached it at the address in their cluster files.
It caught up and was seated, so the successor found its slot held, and exited at every start.

**Cause.** `hasSuccessorElsewhere` (`internal/consensus/vsr/recovery.go`) stops a process only if three things are true, and each case lacks one.

| The old machine | What is lacking | The sound case that looks the same |
|---|---|---|
| Has a blank disk | Its disk has been seated | A new machine, to which a stalled cluster was pointed by SIGHUP |
| Has the new address in its cluster file | The log gives another address than that file | An earlier disk that is mounted again |
| Has a successor that never voted | The log names another disk | A disk that was moved to another address by SIGHUP |

Dropping any condition would stop its sound case. The second case also needs `--listen-peer`, since a process otherwise binds the address in its file.

**What was tried.** A peer that had connected at the logged address forgot the address in its cluster file. On five real processes, with one run for each cell, the old machine was seated as follows.

| The old machine | Before | With the change | With it, after the peers have restarted |
|---|---|---|---|
| Has a blank disk | Yes | No | Yes |
| Has the new address in its cluster file | Yes | No | Yes |
| Has a successor that never started | Yes | Yes | Yes |

The change stayed out. It mends two runs of six, and the first of those is also a sound step of the runbook: a blank machine to which the old host name has been pointed must be seated.

Nothing can refuse that seat, because a blank machine at the file's address, while the logged address is silent, looks the same whether the operator meant it or not.
A compulsory `member set` would tell, but a mistyped one would then keep a sound replica from voting. Always preferring the logged address would let an old machine evict one that was moved by the cluster files alone.

**Fix.** `member set` also logs the address that the replica has left. A peer whose cluster file still gives that very address knows that its file is the older. While it has a primary, it tries the logged address every two seconds, and moves its connections there once a handshake succeeds.
So the old machine may stand in for a successor that is down, but exits once both run.

**Test.** The script `replaced-returns` in `cmd/ledgerlog` has all three cases on real processes, one after a restart of the peers. `TestAMoveNotesTheAddressThatClusterFilesMayStillGive` and `TestConnectionsReturnToTheFirstAddressOnceItAnswers` test the parts.
They replace `TestAReplacedMachineNeverTakesItsSlotBack`, which demanded that the old machine get no seat, with the very steps for which `TestAnOldDiskGetsItsSlotBackUnlessTheSlotHasMovedToAnother` demands one.

**Cost.** Format: one more address for a moved replica. To move a replica back to the address that it left, while the other machine still runs, an operator must run `member set`.
