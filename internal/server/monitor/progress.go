package monitor

import "github.com/ledgerlog/ledgerlog/internal/base/status"

func (s scrape) progress() {
	p := s.Progress
	s.gauge("writes_stalled", "Whether writes have waited for two seconds, and no replica has answered any.", boolValue(p.Stalled))
	for _, fault := range status.Faults {
		s.gauge("slow", "Whether the progress monitor finds this part of the replica much slower than its peers'.",
			boolValue(p.Fault == fault), "part", string(fault))
	}
	s.counter("link_trials_total", "Tests of what this replica's links can carry.", p.Trials)
	s.counter("link_trials_failed_total", "Those tests that its links failed.", p.FailedTrials)
	s.counter("handovers_total", "Times that this replica, as the primary, gave way to one that would do better.", p.Handovers)
}
