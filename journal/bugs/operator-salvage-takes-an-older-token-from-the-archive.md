# A salvage replaced the disk's revocation by an older one from the archive

**Status: fixed.**

**Found by** an independent check of the operator's tools.

**How it showed.** A copy of the cluster wrote to the bucket, and got further than the real log. The real cluster then revoked a name for the second time. After `salvage --behind-archive`, the key from between the two revocations paid again.

**Cause.** An archive that holds more writes was taken to hold the later token for every name.

**Fix.** A token repeats those that it has replaced, so it shows the order itself. No merge of two lists, in a salvage or a restore, goes back to a token that the held one has replaced.
[A later fix](operator-salvage-at-version-5-still-takes-an-older-token.md) covers tokens that show no order: both branches have revoked the name, or the disk has since revoked it eight times, or has lifted the revocation and made it again.

**Test.** `TestAMergeNeverGoesBackToATokenThatWasReplaced` in `internal/execution/statemachine`.

**Cost.** None.
