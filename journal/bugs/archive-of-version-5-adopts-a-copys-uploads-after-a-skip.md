# At cluster version 5, a skip can adopt a test copy's uploads

**Status: fixed.** It remained of [a bug that version 6 fixes](archive-another-branch-is-served-and-verified.md).

**How it shows.** A copy of the cluster uploads to the real bucket. The real cluster runs `archive skip`, and those positions expire before any audit has reached the bucket. Archiving then goes on, with the copy's segments as the cluster's own history.

**Cause.** Nothing is left to compare, so the copy's segments look like the cluster's own unfinished batch.

**Fix.** Kept receipts outlast the records. The audit looks up the last 32 records of the unverified segments, and refuses the archive if one is a payment that this log has not made. That changes no entry and no stored byte.

That left ids which show nothing: a UUIDv7 in a second that the real log has closed, or any id once `retain-ids` has dropped a receipt. Such segments were adopted, because an outage that interrupts the cluster's own batch leaves the same picture.

The doubt now goes the other way. A skipped segment counts as the log's only if [the table of hashes](../the-log-holds-every-segments-hash.md) lists it, the log has announced it, or a receipt matches its last record.
Otherwise archiving stops, and the error says which descriptors to delete. The skip had given that history up anyway.

**Test.** `TestASkipDuringAnOutageDoesNotAdoptAnotherBranchBeforeVersion6`, the same `WithoutReceipts`, and `TestAfterASkipTheHashesJudgeWhatVersion5HadBegun`, in `internal/replica/archiver`.

**Cost.** Four more requests in an audit that finds unverified, expired segments.
