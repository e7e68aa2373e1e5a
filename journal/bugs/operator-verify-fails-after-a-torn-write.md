# `verify` fails on a sound directory after a power cut has torn the last write

**Status: open.**

**How it showed.** In [a check of power cuts](../checks/power-cuts-and-io-errors.md), `verify` failed in this way after 7 of 294 cuts. Each replica then restarted, and nothing was lost.

**Cause.** `printLog` counts all entries past a hole as a problem, even those of the last write, which may never have been synced.

**Fix to try.** Make a hole in the last write a note. That would also pass [corruption there](core-one-bad-bit-in-the-log-loses-writes-at-resume.md), which looks the same.

**Test.** `TestVerifyPassesADirectoryWhoseLastWriteWasTorn`, in `cmd/ledgerlog`, is marked as expected to fail.

**Cost.** None yet.
