# At cluster version 5, a skip can adopt a test copy's uploads

**Status: open.** It remains of [a bug that version 6 fixes](archive-another-branch-is-served-and-verified.md).

**How it shows.** A copy of the cluster uploads to the real bucket. The real cluster runs `archive skip`, and those positions expire before any audit has reached the bucket. Archiving then goes on, with the copy's segments as the cluster's own history.

**Cause.** Nothing is left to compare, so the copy's segments look like the cluster's own unfinished batch.

**Why it is not fixed.** Telling the two apart takes a record of each batch in the log, and version 5 has no such entry. Finalise version 6, and give a copy no credentials for the real bucket.

**Test.** `TestASkipDuringAnOutageDoesNotAdoptAnotherBranchBeforeVersion6`, in `internal/replica/archiver`, is expected to fail.

**Cost.** None, since nothing has changed.
