# A power cut just after `certs revoke replica-N` stalls the restart

**Status: open.** No write is lost.

**How it shows.** An independent check killed all five replicas 0.25 s after a revocation had committed. The command had succeeded. The other four then awaited the revoked replica, and refused its connections.
Status said only to check the links and the certificates.

**Cause.** A revocation takes effect at once. The primary [vacates the seat](stall-power-cut-after-a-change-of-peers.md) two heartbeats later, and the slot stays listed until a disk shows that the vacancy has committed.

**What to do.** Give the replica a new certificate, with `ledgerlog certs replica N --token TOKEN`. `certs revoked` needs a quorum, so take the token from the error that the other replicas log.

**Why it is open.** To vacate first would take the seat of a replica whose new certificate is spared, and would leave a leaked key valid for longer. That design was not built.

**Test.** `TestAPowerCutJustAfterARevocationDoesNotStallTheRestart` is expected to fail.
