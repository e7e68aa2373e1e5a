# A flipped bit in the advice after an assignment made a party skip or repeat records

**Status: fixed.** Found by a review of [the fix that added the advice](leads-party-feed-is-wrong-after-an-assignment.md). No release had the bug.

**How it showed.** On the batch stream, a response was accepted with any bit of `Failure.reassigned` flipped. A party that resumed at the wrong `next` would miss records, or get them twice.

**Cause.** The field was left out of `fields_checksum` so that clients of a5bef346 could ignore it, but those clients never get it. The test of the checksum exempted fields by their bare names, in any message.

**Fix.** The checksum covers the advice whenever it is present. Only a request with an `ownership` can get the advice, and no client or front of a5bef346 sends one. A party's cut fails without advice. The test exempts just the two `ownership` fields of a request and a response, by their full names.

**Test.** `TestTheChecksumsCoverEveryField` in `internal/front/streamcodec`.

**Cost.** None for other responses, whose checksums are unchanged.
