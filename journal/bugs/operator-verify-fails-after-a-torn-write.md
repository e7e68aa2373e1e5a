# `verify` failed on a sound directory after a power cut had torn the last write

**Status: fixed.**

**How it showed.** In [a check of power cuts](../checks/power-cuts-and-io-errors.md), `verify` failed in this way after 7 of 294 cuts. Each replica then restarted, and nothing was lost.

**Cause.** The command had a rule of its own, by which every entry past a hole was a problem, even in a write that may never have been synced.

**Fix.** `verify` takes the verdict of a start, `wal.Report.Forgot`. A hole in a write that is not known to have been synced is a note.

**Test.** `TestVerifyPassesADirectoryWhoseLastWriteWasTorn`.

**Cost.** [Corruption that a start takes for a torn write](core-one-bad-bit-in-the-log-loses-writes-at-resume.md) is only a note too.
