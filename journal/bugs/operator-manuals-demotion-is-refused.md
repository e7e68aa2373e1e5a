# The manual's `member demote 3 4` is refused in the sample layout of three sites

**Status: open.**

**How it showed.** An independent check followed `docs/membership.md` to shrink a cluster with the sites of `deploy/cluster.toml`. The command was refused, and changed nothing.

**Cause.** The example leaves two of three members in one site, which the cluster rightly refuses.

**Fix to try.** Demote and remove replicas 1 and 3 in the example.

**Test.** `TestTheManualsDemotionSuitsTheSampleLayout`, in `cmd/ledgerlog`, is marked as expected to fail. It applies the primary's rule on sites to the page's command and the sample file.

**Cost.** None yet.
