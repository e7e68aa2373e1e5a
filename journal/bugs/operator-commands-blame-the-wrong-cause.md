# An interrupted `status` said that the cluster takes no writes, and two messages missed their cause

**Status: fixed.**

**How it showed.** [An independent check](../checks/checks-with-upgrades-and-runbooks.md) met three messages that were false or of no use.

- After Ctrl-C, `status` said that a sound cluster was not taking writes. `status --safe-to-stop` and `member list` also judged by the answers that had come so far.
- An `init` that gave up within three seconds did not name the frozen replicas.
- For a replica whose certificate was revoked, `status` said only to check the network.

**Cause.** The first took its own cancelled calls for silence. The second threw away the round that its deadline had cut short, even if there was no other.
The third cannot tell a refused certificate from a broken link.

**Fix.** Those commands say that they were interrupted, and give no verdict. `init` uses the short round if it is the first. The advice names both causes, and says where to look.

**Tests.** `TestAnInterruptedSurveyGivesNoVerdict`, `TestAnInitThatGivesUpAtOnceNamesTheFrozenReplica`, and a case in `internal/base/status/overview_test.go`.

**Cost.** None.
