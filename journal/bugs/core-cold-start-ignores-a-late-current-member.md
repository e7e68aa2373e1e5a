# A cold start waited for a whole copy, although three current members were up

**Status: fixed.** An independent check of the core found it.

**How it showed.** After a power cut, two members returned current, one blank, and one far behind. The fifth, which had no seat but lacked only one write, booted five seconds later. No write committed until the member that was far behind had copied everything.

**Cause.** The call closed on any three disks with history. Its entry then needed all three, and so did every later call, because nobody can tell whether that entry has committed.

The simulator missed it because its copies take a moment. The one check that blocks them started every machine at once, with every member seated.

**Fix.** While any member is silent, a call begins and closes only if its entry could commit without a replica that must first catch up (`internal/consensus/vsr/readiness.go`). Reports say whether their sender is ready.
The would-be caller tells the others to catch up, and serves their rebuilds as a primary would. Status names the replicas that it waits for.
The specification lets a call wait, and lets any replica copy committed entries, so it needs no change.

**What else was considered.**

- *Call again when the late member answers.* The new entry would need a quorum of the first entry's roster. Without that rule a write is lost (the run `own-roster`).
- *Always catch up first.* That was built, and served as a test of the new path: 2 of 700 seeds then showed that a disk which knew of no commit did not learn which log to copy. It was not kept.
  Once every member has answered, nobody can shorten the wait, and a call that has closed no longer needs its blank answerers.

**Test.** `TestAColdStartUsesACurrentMemberThatBootsLate`, `TestAColdStartUsesACurrentMemberThatAnswersLast` and `TestAColdStartThatNeedsACopySaysSoAndEndsWithIt`.

**Cost.** Every listed member must still be up when such a copy ends.

**What remains.** A late member cannot help after `ledgerlog resume`, or if a needed replica finds corruption only after the call has closed, or runs an earlier build.

**In random runs.** A tenth of the seeds now demand a cold start after such absences. Without the fix, 48 of the first 1,000 seeds fail.
