# Unread answers of `/metrics` were not charged to the memory quota

**Status: fixed.**

**How it showed.** 5,000 requests that were never read held 370 MiB, where the quota is 256 MiB.

**Cause.** The handler rendered its answer into a buffer of its own, and then waited for the client. Nothing charged that buffer.

**Fix.** [The server buffers and charges every handler's response](ports-grpc-web-trailers-escape-quota.md). The handler's own buffer is gone.

**Test.** `TestUnreadAnswersOfHTTPHandlersStayWithinTheQuota` in `internal/front/api`.

**Cost.** None.
