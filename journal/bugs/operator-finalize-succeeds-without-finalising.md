# `upgrade finalize` said "nothing to finalise" and exited with 0 when it had heard from no replica

**Status: fixed.**

**How it showed.** An interrupt, or a pause of one second, between the command's first two requests left the cluster at the old version, with exit status 0.

**Cause.** An overview with no answers looked the same as one in which no build is newer.

**Fix.** The command says that only if every replica has reported its build, or at least one with `--allow-absent`. Otherwise it fails. Replicas get three seconds to answer, not one.

**Test.** `TestFinalizeFailsIfItIsInterruptedOrNoReplicaReportsItsBuild` in `cmd/ledgerlog`.

**Cost.** With a replica down and nothing to finalise, the command exits with 1 unless it is given `--to` or `--allow-absent`.
