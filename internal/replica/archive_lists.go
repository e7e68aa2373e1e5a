package replica

import (
	"context"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive/history/archived"
	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica/background"
)

// After a failed step, the next waits for this many election timeouts.
const archiveListRetryElections = 4

// An archiveLister runs an [archived.Builder], on the fit follower that has the highest slot.
// If two replicas both take themselves for that one, they write the same bytes.
type archiveLister struct {
	*shared
	history  *History
	fitPeers func() vsr.SlotSet

	builder *archived.Builder // nil unless this replica has the job
	id      archiveID         // of the builder's archive
	idleAt  ledger.Position   // how far history was archived when the builder last had no work
	retryAt time.Duration
	failing bool
	cancel  context.CancelFunc // of the running step, or nil
}

func (l *archiveLister) hasJob() bool {
	if l.machineState.Settings.Archive.Progress.Through == 0 || l.state.Leading || !l.state.Voter || l.stopping {
		return false
	}
	followers := l.fitPeers() &^ vsr.SetOf(l.state.Primary)
	return !slices.ContainsFunc(followers.Ints(), func(slot int) bool { return slot > int(l.config.Slot) })
}

// tick starts a step if one is due.
func (l *archiveLister) tick() {
	settings := &l.machineState.Settings.Archive
	switch id := archiveIDOf(settings); {
	case !l.hasJob():
		l.stop()
		return
	case l.builder == nil || l.id != id:
		l.stop()
		l.builder, l.id, l.idleAt = &archived.Builder{Geometry: l.history.lists.Geometry()}, id, 0
	}
	builder, through := l.builder, settings.Progress.Through
	if l.cancel != nil || through == l.idleAt || l.now < l.retryAt || !l.background.Allows(background.Lists) {
		return
	}
	ctx, cancel := context.WithCancel(context.Background()) // a quiet log's list may take hours, and a request that stalls ends by itself
	l.cancel = cancel
	l.background.Go(background.Archive, work.ArchiveLists, func() func() {
		defer cancel()
		worked := false
		opened, err := l.history.Archive()
		if err == nil {
			worked, err = builder.Step(ctx, opened, listedHistory{l.history, ctx, true}, through)
		}
		return func() {
			l.cancel = nil
			if l.builder == builder {
				l.onStep(through, worked, err)
			}
		}
	})
}

func (l *archiveLister) onStep(through ledger.Position, worked bool, err error) {
	if err != nil && !l.failing {
		l.logger.Warn("cannot add posting lists to the archive, and will try again; old statements are slower without them", "error", err)
	}
	l.failing = err != nil
	if l.failing {
		l.retryAt = l.now + archiveListRetryElections*l.tuning.Election
	} else if !worked {
		l.idleAt = through
	}
	l.tick()
}

// stop gives up the job, and ends the running step's requests.
func (l *archiveLister) stop() {
	l.builder = nil
	if l.cancel != nil {
		l.cancel()
	}
}
