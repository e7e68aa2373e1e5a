package sequencer

import (
	"math"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/gateway"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

const (
	// trialBytes is how large a trial may be, unless every waiting batch is larger.
	trialBytes = 2 << 10
	// Trials need no pause until they add up to the limit on history's size, divided by freeTrialsDivisor.
	freeTrialsDivisor = 64
)

// A stallProbe is a circuit breaker for a primary whose answers all come too late, under a limit on history's size.
// It is used only before cluster version 5. There, operations that commit in such a stall help no client, and push out
// the records that retries need.
//
// The breaker opens when a stall outlasts the first operations that were proposed in it. The primary then proposes one
// entry at a time. Those entries are empty, and so add no history, until a peer confirms one in time. Next comes a
// trial: an entry of the smallest waiting batches. An answer in time ends the stall.
//
// A peer may be late only for real work. So trials back off exponentially, and their bytes grow only with the logarithm
// of the stall's length. A trial of half the size of every earlier one need not wait, since it may well succeed.
type stallProbe struct {
	firstEntry vsr.Index     // the first entry of operations that was proposed in this stall, or zero
	peerIsWell bool          // an empty entry was confirmed in time, and no trial has followed
	queueIsOld bool          // the queued batches have waited for an empty entry
	activeTill time.Duration // clients count as waiting before this time, even though their batches were refused

	spentBytes int           // in all trials
	leastBytes int           // in the smallest trial
	pause      time.Duration // from the latest trial to the next
	triedAt    time.Duration
}

// mayTry reports whether a trial of some size is due.
func (p *stallProbe) mayTry(now time.Duration, bytes int, retainBytes int64) bool {
	free := int64(p.spentBytes+bytes) <= retainBytes/freeTrialsDivisor
	return free || bytes <= p.leastBytes/2 || now-p.triedAt >= p.pause
}

// onTrial notes that a trial was proposed. Only a trial that has waited out the pause doubles it.
func (p *stallProbe) onTrial(now time.Duration, bytes int, firstPause time.Duration) {
	if p.spentBytes == 0 || bytes < p.leastBytes {
		p.leastBytes = bytes
	}
	p.spentBytes += bytes
	p.peerIsWell = false
	if now-p.triedAt >= p.pause {
		p.pause, p.triedAt = max(2*p.pause, firstPause), now
	}
}

// historyAtRisk reports whether expiry frees ids, history has a limit on size, and writes have gone unanswered for longer than a gateway waits.
func (s *Sequencer) historyAtRisk() bool {
	return s.host.Stored().Settings.RetainBytes != 0 && s.ageClock.unanswered > s.config.Limits.BatchLifetime && !s.keepsIDs()
}

// probing reports whether the [stallProbe] decides which operations are proposed.
func (s *Sequencer) probing() bool {
	return s.stall.firstEntry != 0 && s.host.Applied() >= s.stall.firstEntry && s.historyAtRisk()
}

// noteOperations tells the [stallProbe] that an entry of clients' operations was proposed.
func (s *Sequencer) noteOperations(index vsr.Index, bytes int) {
	switch {
	case s.probing():
		s.stall.onTrial(s.host.Now(), bytes, s.config.Limits.BatchLifetime)
	case s.historyAtRisk() && s.stall.firstEntry == 0:
		s.stall.firstEntry = index
	}
}

// checkStall reports whether the next batch may be proposed, as far as the [stallProbe] is concerned.
func (s *Sequencer) checkStall() bool {
	if !s.probing() || s.skipToOtherKind() {
		return true
	}
	s.stall.activeTill = s.host.Now() + s.config.Limits.BatchLifetime
	if s.host.Applied() < s.protocol.State().Head.Index {
		return false
	}
	if !s.stall.peerIsWell {
		entry := s.protocol.Propose(vsr.KindOperations)
		s.crossCheck.Hold(entry.Index, func(confirmed bool) { s.stall.peerIsWell = confirmed })
		s.stall.queueIsOld = true
		return false
	}
	// A batch that has spent half of its time on the empty entry would fail its trial, and so would each retry in turn.
	if s.stall.queueIsOld {
		s.stall.queueIsOld = false
		s.keepNewest(0)
		return false
	}
	smallest := math.MaxInt
	for _, p := range s.queue {
		smallest = min(smallest, len(p.Body))
	}
	if !s.stall.mayTry(s.host.Now(), smallest, s.host.Stored().Settings.RetainBytes) {
		return false
	}
	s.keepNewest(max(smallest, trialBytes))
	return true
}

// keepNewest refuses all queued batches but the newest that fit in some bytes. Those have the most time left for an answer.
func (s *Sequencer) keepNewest(bytes int) {
	var kept []forwardedBatch
	for _, p := range slices.Backward(s.queue) {
		if len(p.Body) <= bytes {
			bytes -= len(p.Body)
			kept = append(kept, p)
		} else {
			s.queuedBytes -= len(p.Body)
			s.answer(p, gateway.Late, nil)
		}
	}
	slices.Reverse(kept)
	s.queue = kept
}

// checkUnconfirmedHistory reports whether the next batch may be proposed. Under a limit on history's size, new
// operations push out old ones, whose clients may still be retrying. So operations wait while no peer confirms any answer.
func (s *Sequencer) checkUnconfirmedHistory() bool {
	return !s.historyAtRisk() || !s.crossCheck.WritesUnconfirmed() || s.skipToOtherKind()
}

// skipToOtherKind reports whether a batch that holds no operations is queued, and if so refuses the batches ahead of it.
// Such a batch must not wait in a stall, because a peer may need a checkpoint before it can execute again.
func (s *Sequencer) skipToOtherKind() bool {
	other := slices.IndexFunc(s.queue, func(p forwardedBatch) bool { return p.Kind != vsr.KindOperations })
	for range other {
		s.refuseFirst(gateway.Late)
	}
	return other >= 0
}
