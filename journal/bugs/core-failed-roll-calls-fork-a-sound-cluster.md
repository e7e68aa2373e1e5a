# After 1,024 roll calls that never committed, a sound cluster reported a fork and stalled for good

**Status: fixed.** An independent check of the core found it. The fix needs cluster version 6.

**How it showed.** Two of three disks were full, and the third replica restarted in a loop. Each restart closed a roll call whose entry could not commit. After 1,024 of those, freeing space did not help, and status said that the log had two branches.

**Cause.** Every call's entry opens a generation, and a full list dropped its oldest. That was the generation of the last commit, so the caller's list admitted no peer.

The simulator missed it because no run had more than a few dozen calls.

**Fix.** Of a run of openings that are not known to have committed, a list keeps the first sixteen and the last seventeen (`Thinned` in `internal/consensus/lineage`). The rule goes by the commit number in each entry's header, so every replica makes the same list.
A dropped generation is admitted by nobody, and the generation before it keeps its true end, so no fork is hidden. In the specification, `meeting-forgets-3` holds.

**What else was considered.**

- *Drop only generations before the last commit.* The list could then grow without bound. And once an entry committed, the primary would drop the generation in which its followers still stood, before they heard of that commit.
- *Keep only the latest failed opening.* An opening can commit just before a power cut, with no later entry to show it. The run `meeting-g1-forgets-commits` then silences a sound replica. So both ends of a run are kept.

**Test.** `TestAColdStartEndsAfterMoreFailedCallsThanAListHolds`, `TestFailedColdStartsPushOutNoCommittedGeneration` and `TestALogsGenerationsDependOnlyOnItsEntries`.

**Cost.** Checkpoints of version 6 can list other generations than those of version 5 would.

**What remains.** A replica still looks forked if an opening commits in the middle of such a run, the power fails before any entry records that commit, and sixteen more calls fail.
