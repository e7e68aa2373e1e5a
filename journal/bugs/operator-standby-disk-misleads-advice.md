# With a standby among the survivors, `status` and `salvage` each sent the operator to a command that refuses

**Status: fixed.**

**How it showed.** With two members and a standby left, status advised `resume`, and a salvage of the standby's disk was called needless. With only the standby left, status called every replica blank, and advised `init`.

**Cause.** The first two counted the standby's disk toward a quorum. The third left standbys out, even the one that was reporting.

**Fix.** Only members' disks count toward a restart, each slot once. A replica that knows of a commit never calls the cluster blank, and advises `salvage`.

**Tests.** `TestAStandbysDiskIsNoReasonToAdviseAResume` in `internal/base/status`; `TestAStandbysDiskDoesNotMakeASalvageNeedless` and `testdata/salvage.txtar` in `cmd/ledgerlog`.

**Cost.** None.
