# Each version names its executor, and a transcript pins the frozen versions

**Status: current.** Since this was written, version 7 has got [its own executor](version-7-executes-plans.md) and the stages have moved to `legacy`. That ended the first two rows of the last table.

## The problem

Version 7 is to be one new executor with no branches on versions. Versions 1 to 6 must replay bit for bit for ever, and their 19 rules were spread through the stages.
The golden tests were written by the same code that they tested, for a few short logs. So nothing would have shown that a move had changed a rare case.

## The guard came first

`internal/testing/randomlog` draws a log from a seed, and executes nothing while it does. So one log can go to two builds or two executors, and `Replay` gives the steps to compare.
`TestFrozenVersionsReplayBitForBit` replays 36 such logs, with restarts. It compares every state hash, receipt, manifest and segment with a transcript of 15 KB,
which 862f73da's own code wrote through `scripts/record-frozen-versions`. We found no difference.

Two more tests measure the guard. One undoes each rule at the version that brought it, and the other demands every outcome.
The first logs missed two rules, `Deltas` at version 5 and `MinGrace` at version 3, so we added large ledgers and bursts of checkpoints. Five planted changes in the source are kept as the mutants `frozen-*`.
The logs lack a second founding, a version-7 entry, and operations that were prefetched or executed in groups, except during a restart.

## The seam

`Machine.Apply` drives an `executor` of four methods: `prepare`, `execute`, `appendReceipts` and `release`. A version's `Rules` name its executor.
The machine keeps the lock, the check of the schedule, and publishing. An executor holds only working memory.

| Option | Result |
|---|---|
| An interface for each of the five stages | It would fix today's `group` and `lookups` as the values between stages, and the new executor replaces exactly those. |
| Swap after the old executor has run the upgrade | The upgrade's checkpoint already has the new form, so frozen code would have to write every later form. `Install` and `RollBack` would each need a swap too. |
| **Pick the executor for each group, by the version of its first entry** | Chosen. The upgrade is the new executor's first entry, where it converts the state. No executor is shown another's entries. |
| Move the stages to `legacy` now | They reach into `replicatedState`, `Settings`, `snapshot` and the search, so those need a package below both. What version 7 shares is known only once it is written. |

The digests of 20 plain and 20 payment seeds of the simulator were the same before and after, and the budgets hold unchanged.

Two traps await the new executor. The entry that raises the version, and a log's founding, are judged by the rules from *before* them until `advance`, which for a founding are version 1's.
And `prefetch.go` makes `lookups` for the staged executor whatever the version, so it must go behind the interface when a second executor exists.

## The branches that remain

`legacy` has the table of rules, version 4's expiry hold, and the dates that the upgrade to version 5 closes. These places still ask for a version below 7.

| Where | Rule or test | Should go |
|---|---|---|
| `decode.go`; `checkEntry` | `Payments`, `Archives`, and the refusal of version 7's forms | With the stages, to `legacy` |
| `decide.go`, `stages.go`, `runninghash.go` | `BoundsNets`, `ExpiresResolvedHolds`, `CountsLegs`, `HashesRecords` | Likewise |
| `schedule.go`, `legacy_v4.go`, `manifest` in `state.go`, `noteTerms` | `KeepsIDs`, `HoldsExpiry`, `HashesAccounts`, `KeepsTimeline`, `Deltas`, `RemembersArchives` | Likewise |
| `mayCut`, `refuseIfClosed`, `thin`, `retainingYoung`, `retainedFrom` | `CountsLegs`, `AgesCuts`, `RefusesClosedOpenings`, `DatesThinning`, `RetainsYoungHistory`, `RemembersArchives` | Both executors need these. Keep version 6's rule here, and let `legacy` wrap it. |
| `actualRetention`, and six users of `MinThinningAge` | `MinGrace`, `MinThinningAge` | They stay: the simulator scales both. |
| `onAccountsRestored`, `TimelineOf`, `decodeSpentIDs`, the hold in `Settings` | An old manifest lacks a field, or has the hold | One function in `legacy` that converts a manifest as it is read |
| `Reclaimable`, `RetentionImpact`, `Growth`, `Sign`, `DueForRelease`; `headroom/kept.go` | `KeepsIDs`, `Payments`, `RemembersArchives` | Delete, once a replica that replays an old version is asked none of these. |
| `remembers` in the archiver's `audit.go` and `batch.go` | `RemembersArchives` | Delete, once such a worker refuses a task. That changes behaviour, so it was not done here. |
| `archive/heir.go`, `restore/terms.go`, `Continuing` | `BeforeTimelines`, `KeepsPredecessors` | The first two stay while archives of version 5 restore. The third can go if `BeginLog`, which raises the version first, stays its only caller. |
| `salvage.RaiseVersion`, `migrate/oldversion.go` | `KeepsIDs` | They stay: they are the one door for old data. |
| `checkpoint/manifest.go` and `table.go` | No appendix at version 1; paired tables and no expired segments before 5 | They stay. `legacy` imports `storage`, which decodes manifests, so moving 25 lines would need a second package or a hook. |
| `vsr/types.go`, `vsr/generation.go` | `vacanciesNameDisks`, `generationsFrom` | They stay: the protocol imports no state machine. |

These tell version 6 from 7, and go when `OldestLiveVersion` rises: `replica/deadlines.go`, `sequencer/body.go`, `api/retention.go` and `archiver/backfill.go`.
The tests of `RefusesIDsInDoubt` and `HashesVersion` inside the stages go as soon as version 7 has its own executor.
