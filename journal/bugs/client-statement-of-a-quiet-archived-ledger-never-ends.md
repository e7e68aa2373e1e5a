# Old reads of a quiet ledger time out once a few days of it are in S3

**Status: open.**

**How it showed.** An independent check of the clients archived 4,320 segments of one payment each, in a bucket that takes 30 ms a request. A statement of two lines failed after 120 s and 67,447 requests.
A past balance over HTTP/1 was right after 49 s. No answer was wrong.

**Cause.** A posting list covers 65,536 positions, so a quiet log's latest weeks have none, and a read scans each of their segments. By that check's reading, the Go client also starts again after 10 s without a response,
HTTP/2 calls are reset after 30 s, and an abandoned scan goes on.

**Attempt.** None was built. Longer timeouts would only move the limit, since the scan grows with each minute of history. The archive needs a list for its unlisted tail, and both the builder and the cache assume lists of fixed ranges.

**Test.** `TestAPastBalanceOfAQuietLogDoesNotFetchEverySegment` in `internal/history` counts the requests.

**Cost.** Old statements, past balances and look-ups of a quiet ledger can time out.
