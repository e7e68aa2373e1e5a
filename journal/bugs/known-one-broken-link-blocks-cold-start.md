# One broken link between two members kept the cluster from restarting after a power cut

**Status: fixed.**

**How it showed.** All five members came back with their data, and one link was down. If the replica at one end held one entry more than the others, nothing ever committed, and status awaited nobody.
The same stall followed when the link between two sites was down, and the replica in the third site restarted.

**Cause.** Only the holder of the best log may call the roll, and it must hear every listed slot itself. The others could not draw level, because a pull fetches only committed entries.

**Fix.** A replica whose poll is complete, but shows a better log, waits three election timeouts for that log's holder. It then copies the end of that log, and calls (`internal/consensus/vsr/levelling.go`).
If it is far behind, it first pulls what is committed. The specification has the rule "copy the end of a better log", and the mutant `copies-any-log`. Status names each link on which a running replica is not heard.

**Test.** The script `cold-start-with-a-broken-link`, and `TestStatusNamesTheLinksThatAColdStartAwaits`.

**Cost.** A new kind of message, `LogEnd`, which is sent only to a replica that asks for it.

**A second stall.** Some replica still had to reach every other, so three broken links could block the restart of five. From cluster version 5, a request that gets no answer also goes through each peer that does answer,
and the answer returns the same way (`internal/replica/relay.go`). One hop is enough for any links that connect five replicas. The specification is unchanged, since it does not say how a message travels.

- Entries are not relayed, so a replica calls only if it reaches a quorum itself (`reachesQuorums`). A primary needs that in any case.
- The peer in between may be blank and know no revocations. So it [passes on the sender's certificate](stall-renewed-replica-is-not-relayed.md).

The first attempt had two faults, which the script `cold-start-with-a-broken-link` showed. It relayed after one election timeout, and so made a primary of the replica with the broken link, although others reached everyone. It now waits twelve.
And it sent each answer both ways. Over a link that was broken in one direction, the direct answer made the caller stop relaying, and two calls failed before one closed.

To go on without the slot that the caller cannot hear would be a short call, which can lose a write. The tests are `TestAColdStartEndsAlthoughNoReplicaReachesAllOthers` and `TestAColdStartEndsOverAnyLinksThatConnectFiveReplicas`.
