# `verify` creates a missing `blobs/`, although it promises to change nothing

**Status: open.**

**How it showed.** An independent check ran `verify` on a directory without `blobs/`, and found an empty one afterwards. The command also failed on a read-only mount, which has no test.

**Cause.** The offline tools open the blob store as a replica does, which creates its directory.

**Fix to try.** Give the offline tools a file system that refuses writes.

**Test.** `TestVerifyCreatesNoDirectory`, in `cmd/ledgerlog`, is marked as expected to fail.

**Cost.** None yet.
