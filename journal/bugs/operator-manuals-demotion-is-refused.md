# The manual's `member demote 3 4` was refused in the sample layout of three sites

**Status: fixed.**

**How it showed.** An independent check followed `docs/membership.md` to shrink a cluster with the sites of `deploy/cluster.toml`. The command was refused, and changed nothing.

**Cause.** The example leaves two of three members in one site, which the cluster rightly refuses.

**Fix.** The example demotes and removes replicas 1 and 3.

**Test.** `TestTheManualsDemotionSuitsTheSampleLayout`, in `cmd/ledgerlog`, applies the primary's rule on sites to the page's command and the sample file.

**Cost.** None.
