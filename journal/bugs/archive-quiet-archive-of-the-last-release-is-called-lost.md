# A sound, quiet archive of the previous release was called lost, and a repair made that permanent

**Status: fixed.**

**How it showed.** An independent check of the archive began an archive with the previous release while the cluster retained no record, and then upgraded.
Look-ups and `archive verify` named a missing descriptor. After the advised `archive repair`, no later backup helped.

**Cause.** That release wrote a gap only with the next segment. The new rule for absences took every snapshot for proof that history was archived through its position.

**Fix.** A snapshot that retains no record proves no more than the progress in its own settings. Every reader takes the rest of the archive's end for a gap, with or without a cluster.
The next batch writes that gap, also after a repair. Having only the audit write it would have left the archive of a cluster that is gone unreadable.

**Test.** `TestAnEarlierBuildsUnwrittenGapIsNoLoss` in `internal/replica/archiver`, for a new archive and for a skip, with and without a repair.

**Cost.** Writing a gap lists the whole archive, and a reader fetches a manifest while the gap is unwritten.
