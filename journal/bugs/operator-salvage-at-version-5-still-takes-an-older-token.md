# At cluster version 5, a salvage could still let a revoked key pay again

**Status: fixed.** An independent check of [the earlier fix](operator-salvage-takes-an-older-token-from-the-archive.md) found it.

**How it showed.** A copy of a cluster at version 5 wrote to the real bucket, and got further than the real log. The real cluster then revoked a name for the second time.
After `salvage --behind-archive`, the key from between the two revocations paid again, although the plan said that the revocation was kept.

**Cause.** The archive's token won unless the disk's was known to be later. Tokens show their order only from version 6, and even then not if both branches have revoked the name.

**Fix.** A token wins only if it is known to be the later: it repeats the other, or one of the archive's snapshots has the disk's token. Otherwise the name gets a third token, which no certificate holds, and the plan says so.
That token is a hash of the two, so the plan prints the token that the salvage will store. The comparison uses the disk's newest checkpoint, which every revocation begins.

**Test.** `TestASalvageTakesTheArchivesTokenOnlyIfItIsKnownToBeTheLater`, in `internal/replica/archiver`. It replaces a marked test of the merge alone, which cannot see the archive's snapshots.

**Cost.** A name whose revocations show no order needs new certificates after the salvage.
