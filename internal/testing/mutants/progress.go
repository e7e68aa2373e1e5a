package main

// These mutants each remove one rule of the progress monitor.
func init() {
	sim := func(test string) []string { return []string{"./internal/testing/sim", "-run=" + test} }
	mutants = append(mutants, []mutant{
		{name: "grey-primary-stays", tests: sim("Scripts/black-hole"), patches: []patch{
			{"health/succession.go", `case p.links.verdict.holds && p.links.holdsWritesUp():`, `case false:`},
		}},
		{name: "grey-primary-stands-again", tests: sim("Scripts/black-hole"), patches: []patch{
			{"vsr/viewchange.go", `r.hints.Reluctant && !timer.designated`, `false`},
		}},
		{name: "successor-needs-no-trial", tests: sim("OverloadChangesNoPrimary|NoGreyReplicaSucceeds"), patches: []patch{
			{"health/succession.go", ` || !result.Passed {`, ` {`},
		}},
		{name: "one-late-link-deposes-the-primary", tests: []string{"./internal/health", "-run=QuorumOfLateLinks"}, patches: []patch{
			{"health/checks.go", `= lateLinks > peers.followersNeeded()`, `= lateLinks > 0`},
		}},
		{name: "link-fault-ends-without-proof", tests: sim("NearestReplicaLeadsAgain"), patches: []patch{
			{"health/progress.go", `provingRate: clearlyMore(bytesPerSecond)`, `provingRate: 0`},
		}},
		{name: "grey-gateway-keeps-its-clients", tests: sim("GreyFollower"), patches: []patch{
			{"health/progress.go", `case blamed && !p.slowGateway.holds:`, `case blamed && false:`},
		}},
		{name: "spare-behind-a-thin-link-is-no-reason", tests: sim("ThinLinksToTwoFollowers"), patches: []patch{
			{"health/checks.go", `return c.lateNow || c.slowSpare`, `return c.lateNow`},
		}},
		{name: "trial-has-no-pilot", tests: []string{"./internal/health", "-run=EndsWithItsPilot"}, patches: []patch{
			{"health/progress.go", `if !request.LinksAreFull {`, `if true {`},
		}},
		{name: "stalled-cluster-is-available", tests: sim("StatusIsNotAvailable"), patches: []patch{
			{"health/progress.go", `return waiting && !answering`, `return waiting && !answering && false`},
		}},
	}...)
}
