package replica

import (
	"github.com/ledgerlog/ledgerlog/internal/flow"
	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

// ioAllows reports whether the background I/O budget lets a class start a job now.
func (s *shared) ioAllows(class flow.IOClass) bool {
	return s.ioBudget.Allows(class, s.now, s.env.Wall())
}

// goBackground starts a job, and charges its time to a class of the background I/O budget.
func (s *shared) goBackground(class flow.IOClass, lane work.Lane, job work.Job) {
	queuedAt := s.env.Now()
	s.env.Go(lane, func() func() {
		then := job()
		return func() {
			s.ioBudget.Charge(class, queuedAt, s.env.Now())
			if then != nil {
				then()
			}
		}
	})
}

func (s *shared) describeBackgroundIO() (classes []status.BackgroundIO) {
	for class := range flow.IOClasses {
		usage := s.ioBudget.Usage(class)
		classes = append(classes, status.BackgroundIO{Class: class.String(), Busy: usage.Busy, Throttled: usage.Throttled})
	}
	return classes
}

func (s *shared) countDiskWork() status.DiskCounters {
	m := &s.diskMeter
	return status.DiskCounters{Reads: m.Reads.Load(), ReadBytes: m.ReadBytes.Load(), WrittenBytes: m.WrittenBytes.Load()}
}
