# Under overload, Go clients take late answers for a failed replica, and their TLS handshakes with other sites fill the links, so that the cluster nearly stops

**Status: open.**

**How it showed.** In `retry-storm` at half its size, the backlog drains at 6 to 16% of capacity, where 80% is promised. Stock gRPC clients pass on
the same build.

**Cause.** A late answer makes the balancer dial other replicas, and the handshakes fill the links between sites, which makes answers later still.
Calls that have no time left also return at once, so callers spin.

**Fix.** None has been tried yet. In an experiment, a pause before that error, and no dial for 3 s after a refusal or a late answer, gave 94 to 99%.

**Test.** `TestABacklogDrainsAfterGoClientsHaveOverloadedTheCluster` in `internal/testing/lab`, which is expected to fail: `scripts/known-bugs -v
stall-go-clients-turn-overload-into-a-dial-storm`.
