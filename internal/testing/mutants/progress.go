package main

// These mutants each remove one rule of the progress monitor.
func init() {
	sim := func(test string) []string { return []string{"./internal/testing/sim", "-run=" + test} }
	mutants = append(mutants, []mutant{
		{name: "grey-primary-stays", tests: sim("Scripts/black-hole"), patches: []patch{
			{"replica/health/succession.go", `case p.service.verdict.holds && p.service.failing:`, `case false:`},
		}},
		{name: "grey-primary-stands-again", tests: sim("Scripts/black-hole"), patches: []patch{
			{"consensus/vsr/viewchange.go", `r.hints.Reluctant && !timer.designated`, `false`},
		}},
		{name: "successor-needs-no-trial", tests: sim("OverloadChangesNoPrimary|NoGreyReplicaSucceeds"), patches: []patch{
			{"replica/health/succession.go", `answered && result.Passed`, `answered`},
		}},
		{name: "one-late-link-deposes-the-primary", tests: []string{"./internal/replica/health", "-run=QuorumOfLateLinks"}, patches: []patch{
			{"replica/health/service.go", `2*served.Len() < live.Len()`, `served != live`},
		}},
		{name: "link-fault-ends-without-proof", tests: sim("NearestReplicaLeadsAgain"), patches: []patch{
			{"replica/health/breaker.go", `BytesPerSecond: clearlyMore(bytesPerSecond)`, `BytesPerSecond: 0`},
		}},
		{name: "grey-gateway-keeps-its-clients", tests: sim("GreyFollower"), patches: []patch{
			{"replica/health/breaker.go", `case blamed && !b.open:`, `case blamed && false:`},
		}},
		{name: "spare-behind-a-thin-link-is-no-reason", tests: []string{"./internal/replica/health"}, patches: []patch{
			{"replica/health/service.go", `&& s.WaitsForSpare`, `&& false`},
		}},
		{name: "primary-that-starves-one-follower-stays", tests: sim("StarvesOneFollowerMakesWay"), patches: []patch{
			{"replica/health/succession.go", `case p.starvesOnlyBystanders():`, `case false:`},
		}},
		{name: "lagging-follower-holds-reads", tests: sim("NoPrimaryCanServe"), patches: []patch{
			{"replica/read.go", `if lags {`, `if false {`},
		}},
		{name: "trial-has-no-slow-start", tests: []string{"./internal/replica/health", "-run=EndsEarly"}, patches: []patch{
			{"replica/health/trial.go", `if !request.LinksAreFull {`, `if true {`},
		}},
		{name: "stalled-cluster-is-available", tests: sim("StatusIsNotAvailable"), patches: []patch{
			{"replica/health/progress.go", `return waiting && !answering`, `return waiting && !answering && false`},
		}},
	}...)
}
