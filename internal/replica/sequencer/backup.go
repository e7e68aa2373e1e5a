package sequencer

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/gateway"
	"github.com/ledgerlog/ledgerlog/internal/replica/loop"
)

// backupAfter is how late a gateway's hash may be, beyond the round trip. A distant replica sends its hash once a tick.
const backupAfter = 2 * loop.TickInterval

// A backup holds the primary's confirmed receipts for one gateway, until that gateway's replica shows that it
// has computed the same. The primary sends them only if that replica is late or wrong. So a slow replica's
// clients wait for the quorum, and not for that replica.
type backup struct {
	results []backupResult // oldest first
	sent    int            // how many of the oldest have been sent, and have no receipts any more
}

type backupResult struct {
	entry      vsr.Index
	executedAt time.Duration
	gateway.Result
}

// sendBackups sends all receipts to the gateways that are late with any. A former primary
// sends them to every gateway, since it may be about to stop.
func (s *Sequencer) sendBackups() {
	now, limits := s.host.Now(), &s.config.Limits
	for slot := range vsr.Slot(vsr.MaxSlots) {
		b := &s.backups[slot]
		b.forget(s.crossCheck.Agreed(slot), now-limits.BatchLifetime)
		if b.sent == len(b.results) {
			continue
		}
		patience := min(s.host.RoundTrip(slot), limits.QueueDelayTarget) + backupAfter
		if s.host.State().Leading && now-b.results[0].executedAt < patience {
			continue
		}
		s.host.Probe("primary answers for a gateway that lags")
		for ; b.sent < len(b.results); b.sent++ {
			s.host.Reply(slot, b.results[b.sent].Result)
			b.results[b.sent].Receipts = nil
		}
	}
}

// forget drops the results through an entry, and those from before a time that have been sent.
func (b *backup) forget(through vsr.Index, before time.Duration) {
	for len(b.results) > 0 && (b.results[0].entry <= through || b.sent > 0 && b.results[0].executedAt < before) {
		b.results[0] = backupResult{}
		b.results, b.sent = b.results[1:], max(b.sent-1, 0)
	}
}
