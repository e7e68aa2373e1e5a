# A restore with new certificates could not be founded, if a replica's or the admin's name had ever been revoked

**Status: fixed.**

**Found by** an independent check of the archive.

**How it showed.** After the loss of everything but the archive, `init` timed out, or denied the new admin certificate. Only `certs revoked` would have listed the token that the certificate lacked, and that command needs a founded cluster.

**Cause.** A revocation refuses every certificate of a name that lacks its token, whichever authority signed that certificate. Neither the plan nor the manual mentioned tokens.

**Fix.** The plans of `restore` and `salvage` list each revoked name with its token, and the manual has the step.

Exempting the certificates of a new authority was rejected. While an authority is being replaced, its certificates exist before any replica trusts them, and one of them may be the one that was revoked. No date or name proves that a certificate came after a revocation: only the token does.

**Test.** `TestTheBucketOfEveryReleaseRestores` takes a token from the plan, and uses it with a new authority.

**Cost.** A restore with a new authority has one more step for each revoked name.

**The first reproduction** makes its certificates without the token, and so still fails at `init`, as it must. With the step that the plan now prints, it founds the cluster.

**Why the steps of e27a0155 cannot be made to work.** Suppose that an operator makes a new authority and its certificates, one of those keys leaks, and the operator revokes its name. Or suppose that the revocation comes first, and the new authority after the loss. Both leave the same archive, and certificates without the token. Only the dates differ, and those come from the issuer's clock, on which [a revocation must not rely](ports-revocation-by-date-misses-the-future.md). A restore that let the second operator in would let the first one's thief in.
