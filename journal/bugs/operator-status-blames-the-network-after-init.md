# Status blamed a sound network for a moment after `init`

**Status: fixed.**

**How it showed.** An independent check asked for status just after founding a cluster. Status said that the network between the replicas was down or too slow.

**Cause.** A link counted as broken until its first pings had arrived.

**Fix.** A link is only unproven for the 1.5 s of silence that any link is allowed, from the start of the process or the peer's first beacon. Status still counts no spare on such a link.

**Test.** `TestStatusDoesNotBlameASoundNetworkAfterInit`.

**Cost.** A link that is broken from the start is named 1.5 s later.
