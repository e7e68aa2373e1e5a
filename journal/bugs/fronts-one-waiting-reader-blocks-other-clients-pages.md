# Through a front, one client's waiting read holds up other clients' pages

**Status: open.**

**Found by** an independent check of fronts.

**How it shows.** A `ListAccounts` that takes 3 ms alone took 850 ms beside one idle `Tail`. While another client's old read waited for the bucket, every such call missed its deadline of 1 s. At a replica they took 2 ms throughout.

**Cause.** A front sends all clients' pages through one Go client. There `clientflow.ShouldSend` holds a small, unsealed batch back while any response is late. But a page's batch can never grow, and a tail waits on purpose. So a page leaves only when the other reader is answered, or when yet another page seals its batch.

**Possible fix.** Seal a batch as soon as it is full. No fix has been tried yet.

**Test.** `TestAPageDoesNotWaitForAnotherReadersPage` in `internal/front` is expected to fail.
