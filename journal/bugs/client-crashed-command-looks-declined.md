# After SIGQUIT or a crash, a command exited with 2, "declined", although its transfer was applied

**Status: fixed.**

**How it showed.** An independent check of the clients found it, on real processes. `ledgerlog transfer` was waiting for a quorum when it got SIGQUIT or SIGABRT. It exited with 2, and the transfer was then applied, in 6 of 6 tries.
Code 2 means that the ledger declined, so a script might pay again under a new id. After SIGTERM the command rightly exited with 3.

**Cause.** Go's runtime exits with 2 after those signals, after a panic and after a fatal error. Our tests sent only SIGINT and SIGTERM.

**Fix.** Every command but `start` treats SIGQUIT and SIGABRT as interrupts, and ends by a signal if it crashes. The check's script now gets 3 in every case.

**Test.** `TestNoSignalOrCrashIsReportedAsDeclined` fails without the fix.

**Review.** A second check found that SIGHUP also gave 2, in a container's first process. A hangup is now an interrupt too, unless it was ignored, as under `nohup`.

**Cost.** A command dumps its goroutines only at a second SIGQUIT. A command that crashes may take ten seconds to end, and may leave a core dump.
A container's first process cannot be ended by its own signal, so there a panic, or a signal such as SIGTRAP, still gives 2. No such panic is known.
