# A command that crashed as a container's first process exited with 2, as if the ledger had declined

**Status: fixed.**

**How it showed.** It remained after [the fix for other processes](client-crashed-command-looks-declined.md). The write may have committed, so a script that pays again under a new id could pay twice.

**Cause.** A crashed command ends itself by a signal. The first process of a PID namespace is immune to that, so Go's runtime exits with 2.

**Fix.** As the first process, any command but `start` runs in a child, and passes signals on. A crash gives 128 plus the signal's number.

**Test.** `TestACrashOfAContainersFirstProcessIsNotReportedAsDeclined`. It is skipped where the kernel gives no PID namespace.

**Cost.** One more process.

**A gap in the first fix.** An independent check of the fix found that a hangup reached the child under `nohup` (`TestAContainersFirstProcessIgnoresAHangupUnderNohup`).
