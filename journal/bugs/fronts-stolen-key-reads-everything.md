# A stolen front's key reads everything

**Status: open.**

**Found by** an independent review of [the trust in fronts](../fronts-have-limited-trust.md).

**How it shows.** A front that may write only for one party can read every account and record, as itself or in any reader's name.

**Cause.** A grant names only writers. A front relays the reads of any certificate, and a replica has only the front's word for who is asking.

**Why it was not fixed.** Replicas could apply the grant to reads too. But the manual has told operators to list only writers, so every reader behind a front would be refused after the upgrade, and after each restore, which drops the grants.
A separate list of readers would be a new setting, with the same default. Proof of the caller's own key cannot pass through a front, since stock clients sign nothing but the handshake.

**What to do.** Guard a front's key as you do a reader's, and give no party a front of its own.

**Test.** `TestAFrontReadsOnlyForThoseWhomItsGrantNames` is expected to fail.
