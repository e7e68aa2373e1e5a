# A command that crashes as a container's first process exits with 2, as if the ledger had declined

**Status: open.**

**How it showed.** It remained after [the fix for other processes](client-crashed-command-looks-declined.md). The write may have committed, so a script that pays again under a new id could pay twice.

**Cause.** A crashed command ends itself by a signal. The first process of a PID namespace is immune to that, so Go's runtime exits with 2.

**Fix to try.** As the first process, run the command in a child. Until then, use an init process, as with `docker run --init`.

**Test.** `TestACrashOfAContainersFirstProcessIsNotReportedAsDeclined`, in `cmd/ledgerlog`, is marked as expected to fail. It is skipped where the kernel gives no PID namespace.

**Cost.** None yet.
