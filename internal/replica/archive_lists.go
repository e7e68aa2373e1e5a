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
	builder *archived.Builder // nil unless this replica has the job
	id      archiveID         // of the builder's archive
	idleAt  ledger.Position   // how far history was archived when the builder last had no work
	retryAt time.Duration
	failing bool
	cancel  context.CancelFunc // of the running step, or nil
}

func (r *Replica) listsForArchive() bool {
	if r.machineState.Settings.Archive.Progress.Through == 0 || r.state.Leading || !r.state.Voter || r.stopping {
		return false
	}
	followers := archiverHost{upkeepHost{loopHost{r}}}.FitPeers() &^ vsr.SetOf(r.state.Primary)
	return !slices.ContainsFunc(followers.Ints(), func(slot int) bool { return slot > int(r.config.Slot) })
}

// tickArchiveLists starts a step if one is due.
func (r *Replica) tickArchiveLists() {
	l, settings := &r.archiveLister, &r.machineState.Settings.Archive
	switch id := archiveIDOf(settings); {
	case !r.listsForArchive():
		l.stop()
		return
	case l.builder == nil || l.id != id:
		l.stop()
		l.builder, l.id, l.idleAt = &archived.Builder{Geometry: r.lists.Geometry()}, id, 0
	}
	builder, through := l.builder, settings.Progress.Through
	if l.cancel != nil || through == l.idleAt || r.now < l.retryAt || !r.background.Allows(background.Lists) {
		return
	}
	ctx, cancel := context.WithCancel(context.Background()) // a quiet log's list may take hours, and a request that stalls ends by itself
	l.cancel = cancel
	r.background.Go(background.Archive, work.ArchiveLists, func() func() {
		defer cancel()
		worked := false
		opened, err := r.Archive()
		if err == nil {
			worked, err = builder.Step(ctx, opened, listedHistory{r, ctx, true}, through)
		}
		return func() {
			l.cancel = nil
			if l.builder == builder {
				r.onArchiveListStep(through, worked, err)
			}
		}
	})
}

func (r *Replica) onArchiveListStep(through ledger.Position, worked bool, err error) {
	l := &r.archiveLister
	if err != nil && !l.failing {
		r.logger.Warn("cannot add posting lists to the archive, and will try again; old statements are slower without them", "error", err)
	}
	l.failing = err != nil
	if l.failing {
		l.retryAt = r.now + archiveListRetryElections*r.tuning.Election
	} else if !worked {
		l.idleAt = through
	}
	r.tickArchiveLists()
}

// stop gives up the job, and ends the running step's requests.
func (l *archiveLister) stop() {
	l.builder = nil
	if l.cancel != nil {
		l.cancel()
	}
}
