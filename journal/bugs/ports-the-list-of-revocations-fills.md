# The log can revoke only about 2,100 names

**Status: open.**

**Found by** the work on [fronts](../fronts-have-limited-trust.md).

**How it shows.** `certs revoke` fails, and says that the list is full. The leaked key goes on working.

**Cause.** The list is one setting of at most 64 KiB.

**Why it was not fixed.** Every change of settings, every checkpoint's manifest and every front's poll after a change repeats the whole list. A starting replica hears it in one TLS extension, which cannot exceed 64 KiB.
So a larger bound only moves the failure, and hides some revocations from such a replica. The fix needs entries that change one name, and a table in the checkpoint. That has not been built.

**What to do.** Unrevoke names whose certificates have expired, or replace the authority and then unrevoke all.

**Test.** `TestANameCanBeRevokedAfterManyOthers` is expected to fail.
