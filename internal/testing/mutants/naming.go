package main

// A log is named before a directory is written, a ledger is founded, or old history begins a new log.
func init() {
	mutants = append(mutants, []mutant{
		{
			name: "unconfirmed-directory-is-written", tests: []string{"./internal/replica", "-run=TestALoneReplicaReplaysItsLogAndWritesNothing"},
			patches: []patch{{"replica/same_log.go", `check.confirmed || r.protocol.LogConfirmed()`, `true`}},
		},
		{
			name: "one-holder-confirms-at-once", tests: []string{"./internal/replica", "-run=TestTwoWrongDirectoriesDoNotConfirmEachOther"},
			patches: []patch{{"consensus/vsr/naming.go", ` && r.now-a.heardAt > r.tuning.Election`, ``}},
		},
		{
			name: "restarting-quorum-opposes-nothing", tests: []string{"./internal/replica", "-run=BesideAQuorumThatCannotVoteYet"},
			patches: []patch{{"consensus/vsr/replica.go", `r.noteOpponent(from)`, ``}},
		},
		{
			name: "only-a-quorum-confirms", tests: []string{"./internal/replica", "-run=TestOnePeerConfirmsALogThatNobodyOpposes"},
			patches: []patch{{"consensus/vsr/naming.go", `a.holders != 0 && `, `false && `}},
		},
		{
			name: "hard-state-names-no-log", tests: []string{"./internal/replica", "-run=TestADirectoryInMidCopyServesOnlyItsOwnLog"},
			patches: []patch{{"consensus/vsr/naming.go", `cmp.Or(d.Base.Roster.Log, d.DataLog)`, `cmp.Or(d.Base.Roster.Log)`}},
		},
		{
			name: "named-data-joins-any-log", tests: []string{"./internal/replica", "-run=TestADirectoryInMidCopyServesOnlyItsOwnLog"},
			patches: []patch{{"consensus/vsr/replica.go", `cmp.Or(disk.Unconfirmed, r.logID)`, `cmp.Or(r.logID)`}},
		},
		{
			name: "unnamed-data-is-overwritten", tests: []string{"./internal/server/node", "-run=TestDataThatNamesNoLogIsSetAsideWhole"},
			patches: []patch{{"replica/same_log.go", `return log, errUnnamed`, `return log, nil`}},
		},
		{
			name: "watermark-refutes-no-directory", tests: []string{"./cmd/ledgerlog", "-run=TestVerifyFailsAnImageWhoseWatermarkHasMovedOnToAnotherLog"},
			patches: []patch{{"consensus/vsr/naming.go", `(d.Vouched || d.Watermarked)`, `d.Vouched`}},
		},
		{
			name: "init-founds-over-remains", tests: []string{"./internal/replica", "-run=TestADirectoryInMidCopyServesOnlyItsOwnLog"},
			patches: []patch{{"consensus/vsr/founding.go", `r.remainsError(reports), `, ``}},
		},
		{
			name: "empty-ledger-needs-no-consent", tests: []string{"./internal/testing/sim", "-run=TestInitFoundsNoLogBesideSurvivorsThatItCannotReach"},
			patches: []patch{{"consensus/vsr/founding.go", ` && !r.founding.mayBegin`, ` && false`}},
		},
	}...)
}
