# At cluster version 5, a salvage can still let a revoked key pay again

**Status: open.** An independent check of [the earlier fix](operator-salvage-takes-an-older-token-from-the-archive.md) found it. No fix has been tried.

**How it shows.** A copy of a cluster at version 5 writes to the real bucket, and gets further than the real log. The real cluster then revokes a name for the second time.
After `salvage --behind-archive`, the key from between the two revocations pays again, although the plan says that the revocation is kept.

**Cause.** A merge knows the later token because it repeats the earlier one. Tokens do that only from version 6, so at version 5 the archive's token always wins.

**What might fix it.** If two tokens show no order, make a new one that no certificate holds.

**Test.** `TestAMergeBringsBackNoReplacedTokenAtAnyVersion` is expected to fail. It covers the tokens and their merge, not a whole salvage.

**Cost.** A revoked key is accepted until its name is revoked again. The key stays denied if the upgrade was finalised before the revocations.
