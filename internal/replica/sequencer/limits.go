package sequencer

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
)

// A binding is the limit that last made a queue stand.
type binding struct {
	limit status.WriteLimit
	until time.Duration // status names the limit before this time
}

// advanceWindow begins a new window in each view, and tells the window what has been confirmed.
func (s *Sequencer) advanceWindow() {
	if view := s.host.State().View; view != s.windowView {
		s.window, s.windowView = flow.NewWindow(s.config.Limits, s.credit.RecentRate()), view
	}
	s.window.Confirm(s.host.Now(), uint64(s.crossCheck.Confirmed()))
}

// Tick lets the window decay, and repeats the question of posts that wait. It is given the time since the last tick.
func (s *Sequencer) Tick(elapsed time.Duration) {
	s.window.Tick(s.host.Now(), elapsed)
	s.tickPosts()
	// Peers are asked for their hashes only while an answer is held. The window outlasts
	// those answers, and one lost hash must not keep the window full for ever.
	if len(s.queue) > 0 && s.window.Full() && !s.crossCheck.Holding() {
		s.crossCheck.Hold(s.host.Applied(), func(bool) {})
	}
}

// mayPropose reports whether the protocol and every limit have room for the oldest batch.
func (s *Sequencer) mayPropose() bool {
	now, limit := s.host.Now(), s.reachedLimit()
	if limit != status.NoWriteLimit && now-s.queue[0].queuedAt > s.standingWait() {
		s.binding = binding{limit, now + s.config.Limits.OverloadHold}
	}
	return limit == status.NoWriteLimit && s.protocol.Accepting()
}

// standingWait returns the wait beyond which a queue is more than a burst.
func (s *Sequencer) standingWait() time.Duration { return s.config.Limits.QueueDelayTarget / 6 }

// reachedLimit returns the limit that the oldest batch must wait for, if there is one. Only operations wait
// for the window, because a peer may need a checkpoint or new settings before it can confirm anything.
func (s *Sequencer) reachedLimit() status.WriteLimit {
	switch now := s.host.Now(); {
	case s.host.State().UnwrittenBytes >= MaxUnwrittenBytes:
		return status.DiskLimit
	case s.credit.Room(now) <= 0:
		if s.credit.Binding(now).Returning {
			return status.ReturningLimit
		}
		return status.SpareLimit
	case s.window.Room(now) <= 0 && s.queue[0].Kind == vsr.KindOperations:
		return status.WindowLimit
	}
	return status.NoWriteLimit
}

// room returns how many more bytes flow control allows.
func (s *Sequencer) room() int {
	return min(s.window.Room(s.host.Now()), s.credit.Room(s.host.Now()))
}

// Describe fills in the state of the window, and the limit that binds at this primary.
func (s *Sequencer) Describe(out *status.Credit) {
	out.WindowBytes, out.UnconfirmedBytes = int64(s.window.Bytes()), int64(s.window.UnconfirmedBytes())
	if s.host.Now() < s.binding.until {
		out.Binding = s.binding.limit
	}
}
