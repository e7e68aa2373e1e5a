package executor

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// A lateHost has had one committed entry to execute for an hour.
type lateHost struct{ Host }

func (lateHost) Now() time.Duration { return time.Hour }
func (lateHost) Applied() vsr.Index { return 1 }
func (lateHost) State() *vsr.State  { return &vsr.State{Commit: vsr.Point{Index: 2}} }

func (lateHost) ReadClock()                   {}
func (lateHost) SetStored(statemachine.State) {}
func (lateHost) OnExecuted(*Result)           {}

func TestEntriesThatWaitForMaintenanceAreABacklog(t *testing.T) {
	x := Executor{host: lateHost{}}
	for _, short := range []bool{true, false} {
		x.jobs = 1
		x.onExecuted(&Result{short: short}, statemachine.State{})
		x.OnMaintenance()
		if x.Backlogged() != short {
			t.Errorf("the job stopped short: %v; there is a backlog: %v", short, x.Backlogged())
		}
	}
}

func TestASlowReplayIsAReplayWhileAJobCanFinishIt(t *testing.T) {
	for when, c := range map[string]struct {
		executor Executor
		want     bool
	}{
		"the log is being read":      {Executor{readingLog: true}, true},
		"entries are being executed": {Executor{jobs: 1}, true},
		"execution needs a repair":   {Executor{jobs: 1, blocked: true}, false},
		"execution cannot start":     {Executor{}, false},
	} {
		c.executor.host, c.executor.stallAfter = lateHost{}, time.Second
		if got := c.executor.Replaying(); got != c.want {
			t.Errorf("while %s: got %v", when, got)
		}
	}
}
