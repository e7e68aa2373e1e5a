# Uploads had no checksum, so a bucket with Object Lock refused them

**Status: fixed.**

**How it showed.** An independent check of the archive had a proxy apply Amazon's documented rule. `set archive` failed with 400. Neither the bug nor the fix was run on Amazon's service.

**Cause.** Uploads sent neither `Content-MD5` nor another checksum.

**Fix.** Each upload is read once for its MD5, and again to be sent. Buffering it would have defeated pacing, and hidden its progress from the primary. A trailing checksum needs a chunked encoding that a service may not know.

**Test.** `TestEveryUploadHasAChecksum` in `internal/archive/bucket`.

**Cost.** An upload to S3 reads its blob twice, and the first read is not paced.
