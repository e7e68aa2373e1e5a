package replica

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// Resume plans or begins a roll call without some slots. See [vsr.Replica.Resume].
func (r *Replica) Resume(without vsr.SlotSet, token string) (vsr.ResumePlan, error) {
	r.readClock()
	plan, err := r.protocol.Resume(without, token)
	if err == nil && token != "" {
		r.logEvent("told to resume", "without", without)
	}
	return plan, err
}

// describeColdStart fills in the state of the disk, the wait for silent slots, and where the log came from.
func (s *shared) describeColdStart(out *status.Replica) {
	known := s.protocol.ColdStart()
	out.ColdStart = status.ColdStart{Trust: status.Trust(s.protocol.DiskState().String()), HeadView: uint64(s.state.Head.View)}
	if known.Waiting {
		out.ColdStart.WaitLeft = &known.TimeLeft
	}
	if e := known.LastShortCall; e != nil {
		out.ColdStart.WentWithout, out.ColdStart.WentWithoutAt = e.Absent().Ints(), time.Unix(0, e.Time)
	}
	if old := s.machineState.Settings.Predecessor; old.Log != (vsr.LogID{}) {
		out.Predecessor = &status.Predecessor{LogID: old.Log.String(), Position: uint64(old.Position)}
	}
}

// answersWithoutHistory counts the replicas that have lately reported a disk with no history.
// Beacons do not show all of those: a disk that has gone back still holds a log.
func (s *shared) answersWithoutHistory() (count int) {
	for _, answer := range s.protocol.ColdStart().Answers {
		if answer.Disk < vsr.Unvouched {
			count++
		}
	}
	return count
}
