# `status --safe-to-stop` counted a replica that froze just before the command

**Status: fixed.**

**How it showed.** An independent check of the operator's tools paused one follower, and at once asked about another. The command waited 3 s, and printed "safe to stop". In a cluster of three, following that advice stopped writes.

**Cause.** The sound replicas answered before they had noticed the freeze, and status kept their word although the frozen replica had timed out.

**Fix.** A stop is safe only by the members that have answered the command themselves, since only that evidence is newer than the request. If the command was given only some addresses, it also asks those that the cluster names. Asking the peers again after a timeout would have missed a replica that was never asked.

**Test.** `TestNoReplicaIsSafeToStopBesideOneThatHasJustFrozen`, in `cmd/ledgerlog`. The script `members` asks through one address.

**Cost.** The command must be able to reach the members' client addresses. Plain `status` through one address shows no member as safe to stop.

**A gap in the first fix.** An independent check of the fix found that the command refused a sound cluster behind a round-robin balancer, since it did not ask the first member again at its own address (`TestAReplicaIsSafeToStopBehindARoundRobinBalancer`).
