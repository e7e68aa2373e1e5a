# Without a quorum no key can be revoked

**Status: limit.** It is [limit L5](../../docs/guarantees.md#limits).

**Found by** a review of the limits that the manual stated.

**How it showed.** `certs revoke` fails while the cluster has no quorum. The leaked key can then neither pay nor read the ledger, but it can read status, and an admin's can run `resume`.

**Cause.** A revocation is an entry of the log.

**Why no fix is possible.** A revocation that succeeds must hold from then on. Suppose that a minority accepts one. It cannot tell whether the others are down or only cut off. If they are cut off, they are a quorum that must go on serving, and no message tells them to refuse the key. So the success would be false.

We considered a list in the memory of each replica that can be reached. A restart would forget it, and the leaked admin key could use it to lock out the operator who must run `resume`.

**What to do.** Block the client ports until the quorum is back, or replace the authority, which needs no quorum, and closes open connections too.

**Test.** `TestARevocationSucceedsOnlyWithAQuorum` shows both sides of the limit.
