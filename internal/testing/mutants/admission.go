package main

func init() {
	mutants = append(mutants, []mutant{
		{name: "late-batch-is-refused-yet-proposed", patches: []patch{
			{"replica/sequencer/deadline.go", `s.refuseFirst(gateway.Late)`, `if p := s.queue[0]; s.protocol.Accepting() { s.protocol.Propose(p.Kind, p.Body) }; s.refuseFirst(gateway.Late)`},
		}},
		{name: "expired-batch-in-flight-is-refused", tests: []string{"./internal/replica/gateway", "-run=AnExpiredBatch"}, patches: []patch{
			{"replica/gateway/forward.go", `return b.view != state.View && now >= b.deadline`, `b.inFlight = b.inFlight && now < b.deadline; return b.view != state.View && now >= b.deadline`},
		}},
		{name: "certificates-share-one-quota", tests: []string{"./internal/testing/sim", "-short", "-run=ShareCapacityFairly"}, patches: []patch{
			{"replica/write.go", `possible := r.machine`, `w.Tenant = 0; possible := r.machine`},
		}},
		{name: "deadlines-are-ignored", tests: []string{"./internal/testing/sim", "-short", "-run=CauseNoCollapse"}, patches: []patch{
			{"replica/write.go", `possible := r.machine`, `w.Timeout = 0; possible := r.machine`},
		}},
		{name: "admission-follows-its-own-intake", tests: []string{"./internal/replica/flow", "-run=WaitForExecution"}, patches: []patch{
			{"replica/flow/admission.go", `return l.Bytes - l.UnexecutedBytes`, `return l.Bytes`},
		}},
	}...)
}
