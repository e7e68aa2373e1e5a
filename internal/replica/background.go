package replica

import (
	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/replica/background"
)

// A backgroundHost adapts a replica to [background.Host].
type backgroundHost struct {
	Env
	r *Replica
}

func (h backgroundHost) Awaits(class background.Class) bool {
	switch class {
	case background.Flush, background.Checkpoint, background.Compaction, background.Thinning:
		space := h.r.space.Report()
		executionWaits := h.r.executor.Waiting() || h.r.executor.Backlogged()
		writesAwaitSpace := space.Refusing || space.RefusingUndated
		return !h.r.state.Voter || executionWaits || writesAwaitSpace
	case background.Donor: // its lane also writes what this replica copies
		return !h.r.state.Voter || h.r.agent.Copying()
	default:
		return false
	}
}

func (s *shared) describeBackgroundIO() (classes []status.BackgroundIO) {
	for class := range background.Classes {
		usage := s.background.Usage(class)
		classes = append(classes, status.BackgroundIO{Class: class.String(), Busy: usage.Busy, Throttled: usage.Throttled})
	}
	return classes
}

func (s *shared) countDiskWork() status.DiskCounters {
	m := &s.diskMeter
	return status.DiskCounters{Reads: m.Reads.Load(), ReadBytes: m.ReadBytes.Load(), WrittenBytes: m.WrittenBytes.Load()}
}
