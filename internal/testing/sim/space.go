package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica"
)

// spaceMarginBytes is a replica's margin of free space, at the simulator's scale. Each write
// of the log takes a whole block however small it is, so this is a few dozen writes.
const spaceMarginBytes = 128 << 10

// resize gives a machine a finite disk, with roomBytes free above the replica's headroom. Nothing
// else writes to that disk, so it is a violation if a write finds the disk full.
func (w *world) resize(m *machine, roomBytes int64) {
	w.everFinite = true
	headroom := m.process.replica.Status().Disk.HeadroomBytes
	m.disk.fs.SetCapacity(m.disk.fs.Bytes() + headroom + roomBytes)
}

// fillToLastByte acts as another program that takes all the free space of a disk, once.
func (w *world) fillToLastByte(m *machine) {
	w.note("another program fills disk %d", m.slot)
	w.everFinite = true
	space, err := m.disk.fs.Space()
	must(err)
	m.disk.fs.SetCapacity(max(m.disk.fs.Bytes()+space.BallastBytes, 1))
	m.diskFull = true
	if m.process != nil {
		m.process.diskWasFull = true
	}
}

// fillGradually acts as another program that writes stepBytes to a disk at each tick, until a write
// fails. It also takes any space that the replica frees meanwhile.
func (w *world) fillGradually(t *task, m *machine, stepBytes int64) {
	w.note("another program begins to fill disk %d", m.slot)
	m.diskFull, m.process.diskWasFull = true, true
	w.resize(m, spaceMarginBytes)
	for disk := m.disk; disk == m.disk; t.sleep(tick) {
		space, err := disk.fs.Space()
		must(err)
		disk.fs.SetCapacity(max(space.TotalBytes-min(stepBytes, space.FreeBytes), 1))
		if space.FreeBytes < stepBytes {
			return
		}
	}
}

// shortDisks leaves some disks, or all, with little room or none for a long while.
func (w *world) shortDisks(t *task, m *machine) {
	struck := only(m.slot) | w.some(pick(w.rand, 0, 1, w.plan.slots), w.everyone())
	for slot := range struck.each {
		switch m := w.machines[slot]; {
		case m.process == nil:
		case w.chance(0.2):
			w.fillToLastByte(m)
		case w.chance(0.2):
			w.fillGradually(t, m, spaceMarginBytes/pick[int64](w.rand, 1, 4))
		default:
			w.note("disk %d has little room", slot)
			w.resize(m, w.rand.Int64N(spaceMarginBytes))
		}
	}
	t.sleep(4 * w.faultDuration())
	for slot := range struck.each {
		w.machines[slot].disk.fs.SetCapacity(0)
	}
}

// requireServiceWithFullDisks lets a healthy cluster fill its disks, and gives it no more space.
// The cluster must refuse new writes, keep serving everything else, and accept writes again once
// retention is lowered.
func (w *world) requireServiceWithFullDisks() {
	w.note("the disks are of finite size, and nothing expires")
	w.require("retention is lifted", w.configuring(func(s *statemachine.Settings) {
		s.SegmentBytes, s.CheckpointBytes, s.ChunkBytes, s.RetainBytes, s.RetainAge = 64<<10, 64<<10, 4<<10, 0, 0
	}))
	w.fillDisks(3 * spaceMarginBytes)
	for _, m := range w.machines {
		w.resize(m, pick[int64](w.rand, 0, 0, spaceMarginBytes/2, spaceMarginBytes))
	}
	saved := w.fillDisks(1 << 30)

	if w.chance(0.5) {
		w.note("the power fails while the disks are full")
		for _, m := range w.machines {
			w.kill(m, powerLost)
			if w.chance(0.5) {
				w.fillToLastByte(m)
			}
			w.start(m, 0)
		}
	}
	slot := w.rand.IntN(w.plan.slots)
	anywhere := func(send func(*process) *request) func() bool {
		var r *request
		return func() bool {
			slot = (slot + 1) % w.plan.slots
			if p := w.machines[slot].process; p != nil && needsSending(r) {
				r = send(p)
			}
			return r != nil && r.ended && r.err == nil
		}
	}
	query := replica.Query{Operations: []ledger.ID{saved.ID}}
	w.require("a cluster with full disks answers a read", anywhere(func(p *process) *request { return w.read(p, query) }))
	w.require("a cluster with full disks answers a retry", anywhere(w.writing(saved)))

	w.require("a cluster with full disks lowers its retention", w.configuring(retaining(1<<10)))
	if !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.diskFull }) {
		w.require("writes resume once history has expired", anywhere(w.writing(w.newAccount())))
		w.probes["sim: writes resume after retention is lowered"]++
	}
}

// fillDisks commits large transfers until their memos add up to the given number of bytes, or until
// a write is refused for lack of space. It returns the last committed transfer.
func (w *world) fillDisks(bytes int) (saved *operation) {
	const batch, longest = 8, time.Minute
	for deadline := w.now + longest; bytes > 0; w.runFor(tick) {
		if w.now > deadline {
			violate(liveness, "after %v the disks are not full, and writes are not refused\n  %s", longest, w.describeAll())
		}
		p := w.primary()
		if p == nil {
			continue
		}
		ops := make([]*operation, batch)
		for i := range ops {
			ops[i] = w.clients.operation(ledger.Op{
				Kind: ledger.Transfer, ID: w.newID(), Debit: w.newID(), Credit: w.newID(), Amount: 1, Memo: make([]byte, ledger.MaxMemoBytes),
			})
		}
		r := w.write(p, ops...)
		w.runUntil(livenessTimeout, func() bool { return r.ended })
		if errors.Is(r.err, replica.ErrNoSpace) {
			w.checkStatusWithoutSpace(p)
			return w.lastCommitted()
		} else if r.ended && r.err == nil {
			bytes -= batch * ledger.MaxMemoBytes
		}
	}
	return w.lastCommitted()
}

func (w *world) lastCommitted() *operation {
	records := w.oracle.reference.records
	for records[len(records)-1].Op.Kind.EndsHold() {
		records = records[:len(records)-1]
	}
	return w.clients.operation(records[len(records)-1].Op)
}

// checkStatusWithoutSpace is called when a replica has just refused a write for want of space.
func (w *world) checkStatusWithoutSpace(p *process) {
	w.probes["sim: write refused for want of space"]++
	self := p.replica.Status()
	if !slices.ContainsFunc(self.Peers, func(peer status.Peer) bool { return peer.Disk.State != status.DiskOK }) {
		return // the refusal has outlived its cause
	}
	if self.NoSpace && status.Assess(status.Report{Replica: &self}).Available {
		violate(soundness, "%v refuses writes for want of space, and says that the cluster is available", p)
	}
}

// configuring returns a condition for [world.require]. The condition keeps sending the edit, and
// holds once the primary's settings reflect it.
func (w *world) configuring(edit func(*statemachine.Settings)) (done func() bool) {
	var next time.Duration
	return func() bool {
		p := w.primary()
		if p == nil {
			return false
		}
		current := p.replica.Store().State().Settings
		wanted := current
		edit(&wanted)
		if wanted != current && w.now >= next {
			next = w.now + election
			w.sendSettingsChange(p, w.newSettingsChange(edit))
		}
		return wanted == current
	}
}

func retaining(bytes int64) func(*statemachine.Settings) {
	return func(s *statemachine.Settings) { s.RetainBytes = bytes }
}
