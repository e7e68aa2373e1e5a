package main

// These mutants break the rules that keep a wrong or stopped clock from letting an expired hold be posted.
func init() {
	add := func(name, test string, change patch) {
		mutants = append(mutants, mutant{name: name, tests: []string{"./internal/replica", "-run=" + test}, patches: []patch{change}})
	}
	add("post-waits-for-no-clocks", "APrimaryThatWasSuspended", patch{"replica/sequencer/posts.go", `p.question = s.host.QuestionFor(p.origin, p.Attempt)`, ``})
	add("readings-outlive-a-suspension", "TestFramesThatWaitedOut", patch{"consensus/clock/clock.go", ` && p.answered.covers(q)`, ``})
	add("old-reply-answers-a-new-question", "TestFramesThatWaitedOut", patch{"replica/clock.go", `clock.Question{Ticket: m.Ticket}`, `clock.Question{Ticket: m.Ticket + 9}`})
	add("post-in-doubt-awaits-only-a-quorum", "TestOneFastClockAndAPause", patch{"replica/sequencer/posts.go", ` && s.host.AwaitsClocks(w.question)`, ` && false`})
	add("echo-of-a-prepare-is-no-answer", "TestAMemberThatDoesNotVoteHelps", patch{"replica/clock.go", `clock.Question{At: m.Sent}`, `clock.Question{}`})
	add("writes-wait-with-posts", "TestAPostWaitsOnlyForItsWitness", patch{"replica/gateway/forward.go", `b.HasPost == req.hasPost &&`, ``})
	add("slow-clock-is-told-no-time", "TestAHalfCutPrimary", patch{"replica/clock.go", `x.clock.ReachedFor(to)`, `0`})
	add("steps-of-clocks-are-believed", "TestABadTimeServer", patch{"consensus/clock/clock.go", `c.judgeStep(sinceLast)`, ``})
	add("post-has-no-witness", "TestAPostWaitsOnlyForItsWitness", patch{"replica/hosts.go", `r.showMark(m.Attempt)`, ``})
	mark := func(name, rule string) {
		mutants = append(mutants, mutant{name: name, tests: []string{"./internal/consensus/clock"}, patches: []patch{{"consensus/clock/question.go", rule, ``}}})
	}
	mark("post-takes-an-earlier-mark", ` && shown.Serial >= m.Serial`)
	mark("post-takes-another-process-mark", ` && shown.Process == m.Process`)
	date := func(name, rule, instead string) {
		tests := []string{"./internal/testing/sim", "-run=TestAPrimaryThatOutlasts"}
		mutants = append(mutants, mutant{name: name, tests: tests, patches: []patch{{"replica/shared.go", rule, instead}}})
	}
	date("dates-by-a-time-that-stands-still", `!s.clock.Current() || answered`, `answered`)
	date("dates-by-the-first-reading-after-a-gap", `s.state.Leading && !wasCurrent`, `false && !wasCurrent`)
	mutants = append(mutants, mutant{
		name: "delay-counts-as-skew", tests: []string{"./internal/testing/sim", "-run=TestAPrimaryWhoseReadingsAllWait"},
		patches: []patch{{"consensus/clock/clock.go", `limit = max(limit, c.possible)`, ``}},
	})
}
