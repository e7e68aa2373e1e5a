# Status blames a sound network for a moment after `init`

**Status: open.**

**How it showed.** An independent check asked for status just after founding a cluster. Status said that the network between the replicas was down or too slow.

**Cause.** By reading: `Monitor.BadLinks` includes links that are not yet known to be good, and status calls them all broken.

**Fix to try.** Tell a link that has not been measured from one that has failed.

**Test.** `TestStatusDoesNotBlameASoundNetworkAfterInit`, in `internal/testing/sim`, is marked as expected to fail.

**Cost.** None yet.
