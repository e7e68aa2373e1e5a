# Old reads of a quiet ledger timed out once a few days of it were in S3

**Status: fixed.**

**How it showed.** An independent check of the clients archived 4,320 segments of one payment each, in a bucket that takes 30 ms a request. A statement of two lines failed after 120 s and 67,447 requests.
A past balance over HTTP/1 was right after 49 s. No answer was wrong.

**Cause.** Work was measured in positions, but a bucket's cost is in segments, of which a quiet log seals one a minute.

- A posting list covered 65,536 positions, so the latest weeks had none.
- Where there was a list, nearby records were fetched in one sequential scan, across up to thousands of segments.
- A page of `ReadLog` was filled in the same way. A step that takes over 8 s is given up, with all its work.
- Making a list was given up after ten minutes, and so could never end.

**Fix.** A range without a full list gets tiered lists, of 16, 256 and 4,096 segments. Every read cuts its work at the ends of segments, takes a bounded number of them in a step, and fetches them side by side.
Making a list ends only if a request stalls, and a builder that takes over uses the lists that are there.

One list of the whole tail was rejected, because replicas cannot delete its earlier versions. Merging the tiers into the full list was too: its bytes would differ from those that an earlier release writes under the same name.

| Round trips in a row, for 1,200 segments | Before | After |
|---|---|---|
| A statement of an idle account | 4,050 | 11 |
| A statement of 1,000 lines | 4,050 | 189 |
| A past balance | 241 | 12 |
| A look-up | 404 | 55 |
| Reading the log | 2,860 | 182 |

On three real replicas, with 2,000 segments in SeaweedFS 30 ms away, a statement of three lines takes 0.9 s and 52 requests. e27a0155 returned an empty first page after 24.6 s and 6,136 requests.

**Test.** `TestAPastBalanceOfAQuietLogDoesNotFetchEverySegment`, and `quiet_test.go`, in `internal/archive/history`.

**Cost.** A quiet log's postings are stored up to three more times, in two objects for each 16 segments. A position that has no list takes three more listings. An archived page of the log covers at most 32 segments.
