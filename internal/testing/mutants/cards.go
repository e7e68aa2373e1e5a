package main

// These mutants break a rule of adjustments, of guards, or of the reads that came with them.
func init() {
	judgedBy := func(tests ...string) func(name, file, old, new string) {
		return func(name, file, old, new string) {
			mutants = append(mutants, mutant{name: name, tests: tests, patches: []patch{{file, old, new}}})
		}
	}
	unit := judgedBy("./internal/execution/ledger", "-run=Hold|Deadline|Conditions|Sweep")
	clocks := judgedBy("./internal/replica", "-run=BeCaptured|ExtendedDeadline")
	simulated := judgedBy(simulator, "-run=TestPaymentSeeds")
	unit("adjust-captures-too-much", "execution/ledger/adjust_rules.go", `case c.Capture > reserved:`, `case 0 > reserved:`)
	unit("adjust-shortens-a-deadline", "execution/ledger/adjust_rules.go", `state.expires = max(state.expires, t.Expires)`, `if t.Expires != 0 { state.expires = t.Expires }`)
	unit("adjust-splits-legs-that-cancel", "execution/ledger/adjust_rules.go", `sides == 2*len(w.legs) && sides > 0`, `sides > 0`)
	unit("adjust-forgets-a-capture", "execution/ledger/adjust_rules.go", `state.captured || leg.moved > 0`, `leg.moved > 0`)
	unit("adjust-needs-no-funds", "execution/ledger/adjust_rules.go", `(net.change.negative() || remains[i]) &&`, `remains[i] &&`)
	unit("adjust-extends-unchecked", "execution/ledger/adjust_rules.go", `first, extends, c)`, `first, false, c)`)
	unit("spent-leg-gives-up-its-rights", "execution/ledger/party.go", `!c.Holds.KeepsSpentLegs && d.hold.adjusted()`, `d.hold.adjusted()`)
	unit("spent-leg-lets-its-account-close", "execution/ledger/adjust_rules.go", `first && c.Holds.KeepsSpentLegs`, `false`)
	unit("earlier-deadline-takes-a-right", "execution/ledger/party.go", `t.sidesNeeded(d.hold.expires)`, `t.sidesNeeded(0)`)
	unit("adjust-lists-every-leg", "execution/ledger/adjust_rules.go", `remains && c.Holds.ListsChangedLegs`, `false`)
	unit("bytes-of-holds-limit-every-writer", "execution/ledger/party.go", `if !c.Holds.LimitsBytesOfParties {`, `if true {`)
	charged := judgedBy("./internal/replica", "-run=Surcharge|WideHold")
	charged("surcharge-escapes-admission", "replica/gateway/gateway.go", `len(r.ops) + r.surcharge.WorkBytes`, `len(r.ops)`)
	charged("surcharge-escapes-the-window", "replica/sequencer/sequencer.go", `uint64(entry.Index), size+surcharge.WorkBytes)`, `uint64(entry.Index), size)`)
	charged("surcharge-escapes-the-headroom", "replica/upkeep/space.go", ` + s.surcharges.After(uint64(index))`, ``)
	charged("surcharge-need-not-fit", "replica/headroom/headroom.go", `marginBytes - surchargeBytes`, `marginBytes`)
	unit("guard-spends-held-money", "execution/ledger/guarded.go", `.minus(wide(a.standingOf(debit).held))`, ``)
	unit("guard-counts-held-money", "execution/ledger/guarded.go", `a.Balance(o) - s.held`, `a.Balance(o)`)
	clocks("adjust-asks-no-clocks", "execution/ledger/adjust.go", `c.Capture > 0 || c.Reserve > 0`, `c.Reserve > 0`)
	clocks("adjust-extends-without-clocks", "execution/ledger/adjust.go", `return t.Expires == 0`, `return true`)
	simulated("adjust-survives-no-checkpoint", "execution/ledger/remainder.go", `if r.details != nil {`, `if false {`)
	simulated("activity-skips-a-line", "archive/history/activity.go", `s.Next, s.advanced = first, true`, `s.Next, s.advanced = max(first-1, 1), true`)
}
