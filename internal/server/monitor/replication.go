package monitor

import "github.com/ledgerlog/ledgerlog/internal/base/status"

func (s scrape) replication() {
	var own status.Peer
	if s.Slot < len(s.Peers) {
		own = s.Peers[s.Slot]
	}
	s.gauge("catch_up_seconds", "How long this replica would need for its backlog, as the primary measures it.", own.Lag.CatchUp.Seconds())
	s.gauge("lagging", "Whether it votes, but is too far behind to stand in quickly for another replica.", boolValue(s.Lagging))
	const lacks = "Whether it lacks recent evidence that it could stand in for another replica, by what is lacking."
	s.gauge("unproven", lacks, boolValue(len(own.Unproven.Links) > 0), "reason", "link")
	s.gauge("unproven", lacks, boolValue(len(own.Unproven.Backlogs) > 0), "reason", "backlog")
	s.gauge("unproven", lacks, boolValue(own.Unproven.Execution), "reason", "execution")
	s.gauge("credit_window_bytes", "How much it may propose, as primary, beyond what a peer has confirmed.", float64(s.Credit.WindowBytes))
	s.gauge("credit_unconfirmed_bytes", "How much of that window is in use.", float64(s.Credit.UnconfirmedBytes))
	for _, limit := range status.WriteLimits {
		s.gauge("writes_limited", "Whether a limit has held writes back here within the last second.", boolValue(s.Credit.Binding == limit), "by", string(limit))
	}

	const help = "The rate to which a follower holds this primary's log; 0 if none does."
	spare, returning := s.Credit.BytesPerSecond, int64(0)
	if s.Credit.Returning {
		spare, returning = returning, spare
	}
	s.gauge("credit_limit_bytes_per_second", help, float64(spare), "follower", "spare")
	s.gauge("credit_limit_bytes_per_second", help, float64(returning), "follower", "returning")
}
