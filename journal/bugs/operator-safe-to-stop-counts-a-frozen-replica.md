# `status --safe-to-stop` counts a replica that froze just before the command

**Status: open.**

**How it showed.** An independent check of the operator's tools paused one follower, and at once asked about another. The command waited 3 s, and printed "safe to stop". In a cluster of three, following that advice stopped writes.

**Cause.** `fetchOverview` asks each replica once. The sound replicas answer before they notice the freeze, and `applyOwnReports` keeps their word although the frozen replica has timed out.

**Fix to try.** After any timeout, ask the other replicas again. Until then, run the command twice.

**Test.** `TestNoReplicaIsSafeToStopBesideOneThatHasJustFrozen`, in `cmd/ledgerlog`, is marked as expected to fail. It runs the command against two fake replicas and a silent port.

**Cost.** None yet.
