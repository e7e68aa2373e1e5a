# When the first two replicas in the cluster file are paused, `member`, `certs revoke`, `set` and `resume` all time out, although three replicas are sound

**Status: fixed.**

**How it showed.** Slots 0 and 1 accepted connections and answered nothing. Every admin command failed after its 10 s.

**Cause.** Admin calls tried the addresses in order, and gave each six seconds. Our tests killed replicas, which refuse at once.

**Fix.** Each round first asks all the addresses for their status at once, and sends the call only to those that answer. So a paused replica also no
longer leaves a change in doubt.

**Test.** `TestAnAdminCallGetsPastPausedReplicas` in `client`.

**Cost.** An admin call takes one more round trip, and up to 0.1 s more in its first round if a replica is silent.

**Review.** An independent review saw the test fail without the fix. The new request for a status had set off the interrupts in `cmd/ledgerlog/exit_test.go` too early,
so those tests now interrupt a command only at the step that they are about.
