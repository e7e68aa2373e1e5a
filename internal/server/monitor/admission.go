package monitor

func (s scrape) admission() {
	const refused = "Operations from this replica's clients that were refused, by reason."
	by := s.Counters.RefusedBy
	for reason, count := range map[string]int64{
		"not_ready": by.NotReady, "stale": by.Stale, "no_space": s.Counters.RefusedForSpace, "fair_share": by.FairShare,
		"deadline": by.Deadline, "old_retries": by.OldRetries, "primary_queue": by.PrimaryQueue, "backlog": by.Backlog,
	} {
		s.counter("refused_operations_total", refused, count, "reason", reason)
	}

	a := s.Admission
	s.gauge("admission_limit_bytes", "How much the whole cluster may have unanswered, as this replica estimates it.", float64(a.LimitBytes))
	s.gauge("admission_share_bytes", "The part of that limit that one certificate may use.", float64(a.ShareBytes))
	s.gauge("admission_burst_bytes", "The part of that limit that is for bursts.", float64(a.BurstBytes))
	s.gauge("admission_unanswered_bytes", "Writes that this replica has admitted and not yet answered.", float64(a.UnansweredBytes))
	s.gauge("admission_expected_latency_seconds", "A write whose deadline is nearer than this is refused.", a.ExpectedLatency.Seconds())
	s.gauge("old_retries_waiting", "Operations that wait for this replica's disk to say whether they are duplicates.", float64(a.OldRetries))
	s.gauge("old_retries_limit", "How many operations may wait for that.", float64(a.MaxOldRetries))
	s.gauge("lookups_waiting", "Ids that clients' look-ups are waiting for.", float64(a.Lookups))
	s.gauge("lookups_limit", "How many ids may wait.", float64(a.MaxLookups))
}
