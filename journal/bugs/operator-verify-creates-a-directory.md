# `verify` created a missing `blobs/`, although it promised to change nothing

**Status: fixed.**

**How it showed.** An independent check ran `verify` on a directory without `blobs/`, and found an empty one afterwards. The command also failed on a read-only mount.

**Cause.** The offline tools opened the blob store as a replica does, and every file for writing.

**Fix.** `verify`, `inspect`, the plan of a salvage and the source of a migration use `vfs.ReadOnly`, which refuses every change.

**Test.** `TestVerifyCreatesNoDirectory`. A read-only mount was tried once, and has no test, since mounting needs root.

**Cost.** None.
