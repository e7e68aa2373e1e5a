# During a certificate's own storm of old retries, some of its new transfers are delayed or refused

**Status: open.**

**How it shows.** [Flow control](../../docs/flow-control.md#what-must-hold) promises that old retries do not crowd out new transfers. Two cases remain from [the fix for floods](known-flood-refuses-modest-writes-at-first.md).
Both need a storm that fills the certificate's own quota of look-ups. On a slow disk, a transfer that shared a request with 100 old retries waited for 1.8 s. A single transfer whose id a Bloom filter matched by chance was refused.
Nothing is lost or paid twice, and other certificates are not affected.

**The cause.** A request is answered or refused whole. And only the disk can tell a chance match from a retry, so that transfer waits in the storm's queue.

**Why it is not fixed.** The first case needs answers to parts of a request, which would change the API. In the second, the gateway has nothing to tell the transfer from the storm by.

**The test,** expected to fail, is `TestNoNewTransferIsCrowdedOutByItsOwnTenantsOldRetries` in `internal/gateway`.

**Until then,** replay old transfers with a certificate of their own.
