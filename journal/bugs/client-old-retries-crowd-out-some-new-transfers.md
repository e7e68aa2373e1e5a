# During a certificate's own storm of old retries, some of its new transfers are delayed or refused

**Status: partly fixed.**

**How it showed.** [Flow control](../../docs/flow-control.md#what-must-hold) promises that old retries do not crowd out new transfers. Two cases remained from [the fix for floods](known-flood-refuses-modest-writes-at-first.md).
Both need a storm that fills the certificate's own quota of look-ups. On a slow disk, a transfer that shared a request with 100 old retries waited for 1.8 s. A single transfer whose id a Bloom filter matched by chance was refused.
Nothing is lost or paid twice, and other certificates are not affected.

**The cause.** A certificate's small requests had strict priority over its requests with many old retries. So a lasting storm of single retries even starved a large request: it got no look-up, and was refused every time.
Also, a request is answered or refused whole, and only the disk can tell a chance match from a retry.

**The fix.** Small and large requests of old retries go first in alternate jobs. Requests that are mostly new still go before both.
A request that also holds a certainly new operation has a quota and a turn apart from requests of old retries alone. Before that, a storm of its own size refused it.

**The tests** are `TestAStormOfSmallRequestsDoesNotStarveALargeOne`, `TestAStormOfMixedRequestsDoesNotStarveOldRetries`, and the mixed cases of `TestWritesDoNotWaitBehindAStormOfOldRetries`, in `internal/replica/gateway`.

**The cost.** While both kinds are queued, a small request may wait for one more job of 128 look-ups, and small requests get half of the certificate's look-ups.
With mixed requests of both sizes queued too, each of the four kinds leads one job in four. There are five quotas of look-ups, where there were three.

**What remains.** A write that looks just like the storm's requests shares their fate: a mixed request in a storm of mixed requests, or a chance match in a storm of single calls.
The first now concerns only the operations of one call, since [a batch of several calls is answered in parts](../no-payment-waits-for-anothers-read.md). In the second, the gateway has nothing to tell the transfer from the storm by. A lasting storm would fill a reserved share too,
and serving the newest request first would change only which requests are refused. `TestNoNewTransferIsCrowdedOutByItsOwnTenantsOldRetries` shows both, and is expected to fail.
Replay old transfers with a certificate of their own.

**Review.** An independent review read the alternation of jobs, and found no fault in it.
