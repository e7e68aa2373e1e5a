# After e27a0155's `archive prune`, `archive verify` failed on a sound archive

**Status: fixed.** An independent check of the archive found it.

**How it showed.** The command called each posting list of the pruned history damaged.

**Cause.** The old pruning deletes the lists' parts, but does not know all their descriptors.

**Fix.** The check passes over a damaged list that ends in a recorded gap.

**Test.** The last step of `TestACheckNamesEveryListWithADamagedOrMissingPart` fails without the fix.

**Cost.** One more listing for each damaged list.
