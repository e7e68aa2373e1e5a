# `status` said "available" for 0.3 s after a quorum was lost

**Status: fixed.** Found by an independent check of status.

**How it showed.** The links between the replicas were cut. A `status` that began afterwards exited with 0.

**Cause.** A report says what a replica's failure detector believes, and so may be an election timeout old.

**Fix.** Before it says "available", the command tries a linearizable read for up to a second. If that fails, the command asks for the reports again, and shows those.
`--watch` and the page need no such read, since they ask again every second.

**Test.** `TestAClusterThatHasJustLostItsQuorumIsNotAvailable`.

**Cost.** One read for each `status`, which can take a second under overload.
