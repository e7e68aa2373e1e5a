# `status` said "available" for 0.3 s after a quorum was lost

**Status: fixed.** Found by an independent check of status.

**How it showed.** The links between the replicas were cut. A `status` that began afterwards exited with 0.

**Cause.** A report says what a replica's failure detector believes, and so may be an election timeout old.

**Fix.** Before it says "available", the command tries a linearizable read. While none is answered, the command asks for the reports again, until they show the loss or `--timeout` has passed. A first version asked again only once, which a check defeated with a longer `election`.
`--watch` and the page need no such read, since they ask again every second.

**Test.** `TestAClusterThatHasJustLostItsQuorumIsNotAvailable`.

**Cost.** One read for each `status`, and a longer wait if reads hang.
