# After an archive had moved to a new URL, the loss of its end went unnoticed

**Status: fixed.**

**How it showed.** A log that retained nothing was pointed to a copy of its bucket. `backup` then succeeded although the newest segment was lost, which fails at the first URL.
The test for that found worse: if the copy lacked the archive's end from the start, that history was called expired, and `archive verify` passed.

**Cause.** A move resets the progress. The first batch then recorded that the archive ends in a gap, whatever the bucket held, and wrote that gap.

**Fix.** The first batch looks for a segment at the archive's end, and audits then demand that segment. No gap is written where the log has ever verified history under the same mark.
The log remembers that from cluster version 6. Such history counts as lost, so reads name it and verification fails.

`backup` still reads no old object whole. It promises that all earlier writes were uploaded and read back, and no check excludes damage a moment later.
Every byte is read again [before the replicas drop it](archive-history-expires-before-a-loss-is-noticed.md), and `archive verify` reads all of them.

**Test.** `moved_test.go`, in `internal/replica/archiver`.

**Cost.** One more listing for a batch that has no segment and follows a gap.
