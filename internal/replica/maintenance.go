package replica

import (
	"github.com/ledgerlog/ledgerlog/internal/flow"
	"github.com/ledgerlog/ledgerlog/internal/rebuild"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

// maintenance schedules the background writing of the store and the log: flushes, compactions,
// and trimming. It works in short steps, with at most one step queued on each of its two lanes.
type maintenance struct {
	*shared
	agent      *rebuild.Agent
	executor   *executor
	divergence *divergence
	space      *diskSpace

	flush, compaction task

	checkpoint vsr.Index // the entry of the newest confirmed checkpoint
	trimTarget vsr.Index // the entry of the checkpoint before that
	trimmed    vsr.Index // the log has been trimmed through this entry
}

// A task is the maintenance that runs on one lane.
type task struct {
	class   flow.IOClass
	lane    work.Lane
	running bool
}

// run starts whatever steps are due. It is called at each tick, and after each step or job of execution.
func (m *maintenance) run() {
	stored := m.machine.State()
	if !m.executor.installing {
		m.divergence.compare(&stored)
	}
	// The log is kept from the checkpoint before the newest, so that a peer that is
	// a little behind can catch up without copying a checkpoint.
	if newest := stored.Checkpoint.Base.Index; newest > m.checkpoint {
		m.trimTarget, m.checkpoint = m.checkpoint, newest
	}
	through := min(m.trimTarget, m.agent.KeepLogAfter())
	trimDue := through > m.trimmed && through <= m.state.ReadableThrough
	flushDue := stored.CollectDue || stored.FlushDue && m.space.gauge.MayFlush()
	prepareDue := m.log.Due() && !m.space.report.Short() // a prepared log file only adds speed
	shrinkDue := m.space.gauge.Full() && m.log.Shrinkable()
	switch {
	case !m.mayStep(&m.flush, flushDue || trimDue || prepareDue || shrinkDue):
	case shrinkDue:
		m.step(&m.flush, "delete an unused log file", m.log.Shrink)
	case flushDue:
		m.step(&m.flush, "write a segment or checkpoint", m.machine.Flush)
	case trimDue:
		m.trimmed = through
		m.step(&m.flush, "trim the log", func() error { return m.log.Trim(through) })
	default:
		m.step(&m.flush, "prepare a log file", m.log.Prepare)
	}
	compactionDue := stored.CompactDue && m.mayCompact()
	if m.mayStep(&m.compaction, compactionDue) {
		m.step(&m.compaction, "maintain the id index", m.machine.Compact)
	}
}

// mayCompact reports whether the id index may do its background work.
func (m *maintenance) mayCompact() bool {
	return !m.space.gauge.Exhausted() && !m.divergence.discarding()
}

// mayStep reports whether a task should take a step now. The budget makes replicas take turns. But a
// replica does not wait for its turn if it has no vote, or if execution is waiting for maintenance.
func (m *maintenance) mayStep(t *task, due bool) bool {
	if t.running {
		return false
	}
	if !due {
		m.ioBudget.Idle(t.class)
		return false
	}
	return m.ioAllows(t.class) || !m.state.Voter || m.executor.waiting
}

func (m *maintenance) step(t *task, what string, do func() error) {
	t.running = true
	m.goBackground(t.class, t.lane, func() func() {
		return m.then(what, do(), func() {
			t.running = false
			// The step may have made room for execution, but it cannot have repaired corruption.
			m.executor.waiting = m.executor.blocked
			m.run()
		})
	})
}
