# A replica drops lines of its log rather than wait for their reader

**Status: current.**

## The problem

A replica wrote each line straight to standard error, from its event loop. An independent check let the readers of two followers' pipes hang, as a stuck
journald would, and stopped the primary. Both followers froze on the line "new view", and no write succeeded for 15 s, until the pipes were read.
A quiet replica logs nothing, so the fault hid until an election. A closed pipe was worse: SIGPIPE killed the replica at its next line.

## The decision

Everything that a replica writes for people goes through one bounded queue (`internal/server/logqueue`): its own logger, the default loggers that libraries use,
the final error, and the report of a stop that hangs. A full queue drops new lines and counts them. An exit waits half a second for the queue.

Go's runtime bypasses any queue when it reports a crash, and a process that blocks in that report is never restarted. So if standard error is a pipe or a
socket, the descriptor is made non-blocking. Terminals and files stay as they are.

| Option | Verdict |
|---|---|
| Only a non-blocking descriptor | It tears lines, and does nothing for a file on a disk that hangs. |
| Only a queue | The test's crashed replica never exits. |
| `debug.SetCrashOutput` | The runtime still writes to descriptor 2 first. |
| Exit when the log blocks, so that a supervisor restarts the replica | One log collector serves many machines, so this would stop a quorum at once. |

**The costs.** A crash loses the lines that were still queued. A crash report that outruns its reader by more than the pipe holds is cut short.
