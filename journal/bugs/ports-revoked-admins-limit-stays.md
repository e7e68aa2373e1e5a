# A limit on rebuilds stayed in force after the admin who set it was revoked

**Status: fixed.**

**Found by** the review of [an earlier fix](ports-revoked-admin-stalls-rebuild.md).

**How it showed.** The holder of a leaked admin key limited rebuilds to 64 KiB a second. The limit outlived the key's revocation, until an operator lifted it or the replica restarted.

**Cause.** The limit is kept outside the log, and nothing recorded who had set it.

**Fix.** A replica watches the certificate of the latest order, as it watches a connection's. When that certificate is revoked, the configured limit returns.

**Test.** `TestARevokedAdminsLimitOnRebuildsIsLifted`.

**Cost.** An admin who replaces a key must set the limit again.
