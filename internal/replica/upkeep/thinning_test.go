package upkeep

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica/background"
)

// A thinningPrimary counts the checkpoints that it is told to ask for.
type thinningPrimary struct {
	Host
	now         time.Duration
	stored      statemachine.State
	checkpoints int
	onSchedule  bool
}

func (p *thinningPrimary) Now() time.Duration          { return p.now }
func (*thinningPrimary) State() *vsr.State             { return &vsr.State{Leading: true} }
func (p *thinningPrimary) Stored() *statemachine.State { return &p.stored }
func (*thinningPrimary) Probe(string)                  {}
func (p *thinningPrimary) AskForCheckpoint()           { p.checkpoints++ }

func (*thinningPrimary) Prioritize(work.Lane, work.Priority) {}
func (p *thinningPrimary) Awaits(background.Class) bool      { return !p.onSchedule }

func (p *thinningPrimary) Background() *background.Scheduler {
	return background.NewScheduler(p, background.Config{}, 0, 1)
}

func TestAThinningThatIsOnScheduleDelaysNoCheckpoint(t *testing.T) {
	p := &thinningPrimary{stored: statemachine.State{ThinDue: true}, onSchedule: true}
	NewReplayBound(p, func() {}).AddBusyTime(2*checkpointInterval, false)
	if p.checkpoints != 1 {
		t.Errorf("%d checkpoints were asked for", p.checkpoints)
	}
}

func TestBusyTimeDuringAnUrgentThinningBringsNoCheckpointForward(t *testing.T) {
	p, bookmarks := &thinningPrimary{stored: statemachine.State{ThinDue: true}}, 0
	bound := NewReplayBound(p, func() { bookmarks++ })
	bound.AddBusyTime(2*checkpointInterval, false)
	p.stored.ThinDue = false
	bound.AddBusyTime(checkpointInterval, false)
	if p.checkpoints != 0 || bookmarks != 2 {
		t.Fatalf("%d checkpoints and %d bookmarks were asked for, want 0 and 2", p.checkpoints, bookmarks)
	}
	bound.AddBusyTime(time.Millisecond, false)
	if p.checkpoints != 1 {
		t.Errorf("a whole interval after the thinning, %d checkpoints were asked for", p.checkpoints)
	}
}

// A thinningBacklog has finished a thinning for which the log allows eight seconds, and has more to thin.
type thinningBacklog struct{ MeasuredStore }

func (thinningBacklog) Reclaimable() statemachine.Reclaimable {
	return statemachine.Reclaimable{Now: true, Backlog: true, Pause: 8 * time.Second}
}

func TestABacklogLeavesFollowersTheirTimeForAThinning(t *testing.T) {
	p := &thinningPrimary{now: time.Minute, stored: statemachine.State{CheckpointBegun: 7}}
	space := Space{host: p, store: thinningBacklog{}}
	for ; p.now < time.Minute+8*time.Second; p.now += time.Second {
		space.expireWithoutWrites()
	}
	early := p.checkpoints
	space.expireWithoutWrites()
	if early != 0 || p.checkpoints != 1 {
		t.Errorf("%d checkpoints were asked for during the pause, and %d in all; want 0 and 1", early, p.checkpoints)
	}
}
