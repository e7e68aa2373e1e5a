package sim

import "github.com/ledgerlog/ledgerlog/internal/consensus/vsr"

// fileCopy returns what cp would have made of an image: the same bytes and the same watermark, in new files.
func (d *disk) fileCopy() *disk {
	c := *d
	c.fs, c.copiedFiles, c.unexposed = d.fs.Copy(), true, true
	return &c
}

// checkCopy checks that a process takes its disk for a copy only if it is one, and that no copy starts with history.
func (w *world) checkCopy(p *process) {
	if p.replica.Protocol().DiskState() == vsr.Copied && !p.disk.copiedFiles {
		violate(durability, "%v runs on its own files, and gave up its history as a copy", p)
	}
	if p.disk.unexposed && p.replica.Protocol().State().EverSeated {
		violate(noEarlyVote, "%v has started on a copy, and claims history", p)
	}
	p.disk.unexposed = false
}

// oldCopy puts back a copy of a data directory, and of its watermark.
func (w *world) oldCopy(t *task, m *machine) {
	copied := w.image(m).fileCopy()
	t.sleep(w.faultDuration())
	if w.mayForget(m.slot) && m == w.machines[m.slot] {
		w.restoreMachine(m, copied)
		w.restartLater(t, m.slot)
	}
}

// runCopies cuts the power of a healthy cluster, and starts any number of its machines on copies that lack its last
// write. The oracle reports the loss of that write. If the cluster has stalled, the originals then come back.
func (w *world) runCopies() {
	chosen, copies := w.some(1+w.rand.IntN(w.plan.slots), w.everyone()), map[vsr.Slot]*disk{}
	for slot := range chosen.each {
		copies[slot] = w.image(w.machines[slot]).fileCopy()
	}
	w.require("the originals take a write", w.retryUntilAnswered(0, w.writing(w.newAccount())))
	for _, m := range w.machines {
		w.kill(m, powerLost)
	}
	for slot := range chosen.each {
		m := w.machines[slot]
		m.idle = idleMachine{disk: copies[slot], watermark: copies[slot].watermark}
		w.switchMachine(m)
	}
	if (w.members() &^ chosen).size() > w.members().size()/2 {
		w.probes["sim: copies rejoin a quorum"]++
		return
	}
	w.probes["sim: copies outnumber their originals"]++
	for _, m := range w.machines {
		w.start(m, 0)
	}
	if w.runUntil(secondClusterTime, func() bool { return w.primary() != nil }) {
		violate(noQuorum, "the cluster has restarted with copies in the slots %v", chosen)
	}
	for slot := range chosen.each {
		w.switchMachine(w.machines[slot])
	}
}
