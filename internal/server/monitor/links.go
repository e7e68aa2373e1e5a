package monitor

import (
	"slices"
	"strconv"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
)

func (s scrape) links() {
	for _, link := range s.Links {
		labels := []string{"peer", strconv.Itoa(link.Peer), "traffic", link.Traffic}
		s.counter("link_sent_bytes_total", "Sent on the connection to the peer, with what was resent.", link.SentBytes, labels...)
		s.counter("link_resent_bytes_total", "Sent again, because TCP took it for lost.", link.ResentBytes, labels...)
		s.gauge("link_sockets", "The TCP connections that the connection is striped over.", float64(link.Sockets),
			slices.Concat(labels, []string{"congestion_control", link.CongestionControl})...)
		for _, limit := range []status.LinkLimit{status.LimitedByLoss, status.LimitedByBuffers} {
			s.gauge("link_limited", "Whether this keeps the connection from using a path that has room.", boolValue(link.LimitedBy == limit),
				slices.Concat(labels, []string{"by", string(limit)})...)
		}
	}
}
