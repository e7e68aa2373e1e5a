# Unread gRPC-Web trailers pinned megabytes each, outside the memory quota

**Status: fixed.**

**How it showed.** A client with a read certificate alternated a call of 4 MiB with a small gRPC-Web call whose trailers it did not read. Two connections held 1.2 GiB after 5 s, with no limit in time.

**Cause.** The RPC library encodes the trailers in a buffer from its pool, which the large call had grown. It held that buffer while its write waited for the client.
We had guarded against this for reads, but not for writes. Our tests compared the heap with the quota only for the kinds of response that we had thought of.

**Fix.** No handler waits for a client any more. Every handler writes to a `bufferedResponse` (`internal/front/api/response.go`), which copies the bytes, charges them, and never blocks or fails.
The server sends them after the handler has returned, or after each message of a stream, under one deadline. The same change fixes
[unread metrics](ports-metrics-escape-quota.md), [an unread `Tail`](ports-unread-tail-is-never-disconnected.md) and [a panic](ports-cancelled-refusal-panics.md).

**Test.** `TestUnreadWebTrailersStayWithinTheQuota` in `internal/front/api` compares the real heap with what is charged.

**Cost.** One more copy of each response that passes through the RPC library. Small unary gRPC calls and the Go client's batch stream do not pass through it.
We ran `BenchmarkProtocols` before and after, in turn, on an overloaded machine. These are medians of five runs, in processor time for a transfer at both ends together:

| | Before | After |
|---|---|---|
| gRPC stream, single transfers | 97 µs; repeated, 115 µs | 112 µs; repeated, 111 µs |
| gRPC stream, batches of 500 | 0.80 µs | 0.85 µs |
| Unary gRPC, batches of 500 | 4.8 µs | 4.7 µs |

Runs of one build differed by 10 to 50%, so these figures could hide a cost of about 15%.
