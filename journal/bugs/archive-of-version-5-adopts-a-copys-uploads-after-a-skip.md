# At cluster version 5, a skip can adopt a test copy's uploads

**Status: partly fixed.** It remains of [a bug that version 6 fixes](archive-another-branch-is-served-and-verified.md).

**How it shows.** A copy of the cluster uploads to the real bucket. The real cluster runs `archive skip`, and those positions expire before any audit has reached the bucket. Archiving then goes on, with the copy's segments as the cluster's own history.

**Cause.** Nothing is left to compare, so the copy's segments look like the cluster's own unfinished batch.

**Fix.** Kept receipts outlast the records. The audit looks up the last 32 records of the unverified segments, and refuses the archive if one is a payment that this log has not made. That changes no entry and no stored byte.

**What is open.** An id shows nothing if it is a UUIDv7 in a second that the real log has closed, or if `retain-ids` has dropped any receipt. Nor does a replica that runs e27a0155 make the check.
Version 5 keeps nothing else of an expired record, and has no entry in which to record a batch. To refuse every such segment would cost a cluster its archive whenever an outage had interrupted a batch, which is the case that a skip is for.
Finalise version 6, and give a copy no credentials for the real bucket.

**Test.** `TestASkipDuringAnOutageDoesNotAdoptAnotherBranchBeforeVersion6`, in `internal/replica/archiver`. `TestASkipDuringAnOutageDoesNotAdoptAnotherBranchBeforeVersion6WithoutReceipts` is expected to fail.

**Cost.** Four more requests in an audit that finds unverified, expired segments.
