package sim

import (
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// A fault is a task that injects one kind of failure into a machine, and usually undoes the failure
// later. Many faults run at once. A fault that is still running when the fault phase ends is
// cancelled, and [world.heal] undoes it.
type fault struct {
	name string
	run  func(*world, *task, *machine)
}

var crashes = []*fault{
	{"crash", (*world).crash},
	{"crash in a job", (*world).crashInJob},
	{"power cut", (*world).powerCut},
}

var faults = append(crashes, []*fault{
	{"rolling stop", (*world).gracefulStop},
	{"pause", (*world).pauseProcess},
	{"partition", (*world).partition},
	{"one-way cut", (*world).oneWayCut},
	{"held frames", (*world).holdFrames},
	{"false peer down", (*world).falsePeerDown},
	{"wipe", (*world).wipeDisk},
	{"wipe", (*world).wipeDisk},
	{"old image", (*world).oldImage},
	{"old copy", (*world).oldCopy},
	{"corrupt sectors", (*world).corruptDisk},
	{"corrupt sectors", (*world).corruptDisk},
	{"unreadable sectors", (*world).unreadableSectors},
	{"unreadable sectors", (*world).unreadableSectors},
	{"corrupt memory", (*world).corruptMemory},
	{"corrupt memory", (*world).corruptMemory},
	{"corrupt donor", (*world).corruptDonor},
	{"overtaken rebuild", (*world).overtakenRebuild},
	{"twin", (*world).twinSlot},
	{"slow disk", (*world).slowDisk},
	{"grey fault", (*world).greySpell},
	{"grey fault", (*world).greySpell},
	{"hung disk", (*world).hungDisk},
	{"full disk", (*world).fullDisk},
	{"short disks", (*world).shortDisks},
	{"clock jump", (*world).clockJump},
	{"wrong clocks", (*world).wrongClocks},
	{"all clocks jump", (*world).allClocksJump},
	{"operator", (*world).operatorAction},
	{"resent settings", (*world).resendSettings},
	{"fault in a transition", (*world).faultInTransition},
	{"fault in a transition", (*world).faultInTransition},
	{"forgetful quorum", (*world).forgetfulQuorum},
	{"stale primary", (*world).stalePrimary},
	{"stale roll call", (*world).staleRollCall},
	{"partial vacancy", (*world).partialVacancy},
	{"forgotten vote", (*world).forgottenVote},
	{"competing primaries", (*world).competingPrimaries},
	{"replayed messages", (*world).replayMessages},
	{"unseated unnoticed", (*world).unseatUnnoticed},
	{"downgrade", (*world).downgrade},
}...)

// injectFaults starts random faults from the plan until it is stopped.
func (w *world) injectFaults(t *task) {
	for {
		t.sleep(w.exponential(w.plan.faultGap))
		if m := pick(w.rand, w.machines...); w.chance(0.5) {
			m.images = append(m.images, w.image(m))
		}
		w.inject(pick(w.rand, w.plan.faults...), w.pickTarget())
	}
}

func (w *world) inject(f *fault, m *machine) {
	w.spawn(func(t *task) { f.run(w, t, m) })
}

// pickTarget picks a machine for a fault. It favours the primary and replicas that are recovering.
func (w *world) pickTarget() *machine {
	if p := w.primary(); p != nil && w.chance(0.3) {
		return w.machines[p.slot]
	}
	m := pick(w.rand, w.machines...)
	if w.seated(m.slot) {
		return pick(w.rand, w.machines...)
	}
	return m
}

// faultDuration draws how long a fault lasts: less than any timeout, about one timeout, or many
// timeouts.
func (w *world) faultDuration() time.Duration {
	return w.upTo(pick(w.rand, election/4, 2*election, 2*election, 8*election))
}

// some draws count slots from a set, or the whole set if that is smaller.
func (w *world) some(count int, from slotSet) (chosen slotSet) {
	for _, slot := range w.rand.Perm(w.plan.slots) {
		if slot := vsr.Slot(slot); count > 0 && from.has(slot) {
			chosen, count = chosen|only(slot), count-1
		}
	}
	return chosen
}

// restartLater starts a slot's process after a delay. Sometimes the process crashes again while it
// opens its disk.
func (w *world) restartLater(t *task, slot vsr.Slot) {
	t.sleep(w.faultDuration())
	if w.chance(0.15) {
		w.start(w.machines[slot], 1+w.rand.IntN(40))
	} else {
		w.start(w.machines[slot], 0)
	}
}

func (w *world) crash(t *task, m *machine) {
	w.kill(m, pick(w.rand, killed, powerLost))
	w.restartLater(t, m.slot)
}

func (w *world) crashInJob(_ *task, m *machine) {
	if p := m.process; p != nil {
		p.crashAfter(w.rand.IntN(pick(w.rand, 4, 40)), pick(w.rand, killed, powerLost, powerLost))
	}
}

// powerCut takes most or all of the cluster down, some of it in mid-write.
func (w *world) powerCut(t *task, _ *machine) {
	w.probes["sim: power cut"]++
	struck := w.some(w.plan.slots-pick(w.rand, 0, 0, w.plan.slots/2), w.everyone())
	for slot := range struck.each {
		if p := w.machines[slot].process; p != nil && w.chance(0.7) {
			p.crashAfter(w.rand.IntN(3), powerLost)
		}
	}
	t.sleep(w.upTo(2 * tick))
	for slot := range struck.each {
		w.kill(w.machines[slot], powerLost)
		if w.chance(0.1) {
			w.forgetSomehow(w.machines[slot])
		}
		w.spawn(func(t *task) { w.restartLater(t, slot) })
	}
}

func (w *world) gracefulStop(t *task, m *machine) {
	p := m.process
	if p == nil {
		return
	}
	w.note("%v is asked to stop", p)
	p.stopping = true
	p.input(p.replica.Stop)
	if t.await(5*election, func() bool { return p.dead || p.replica.Stopped() }) && !p.dead {
		w.probes["sim: orderly stop"]++
	}
	if t.await(election, func() bool { return p.dead || p.atRest() }) && !p.dead {
		if err := p.replica.Close(); err != nil && !p.crashed() {
			violate(soundness, "%v failed to close: %v", p, err)
		}
		w.checkAnswers()
	}
	if !p.dead {
		w.kill(m, killed)
		w.restartLater(t, m.slot)
	}
}

func (w *world) pauseProcess(t *task, m *machine) {
	if p := m.process; p != nil {
		resume := p.pause()
		if w.chance(0.3) {
			p.stopClock() // as when a virtual machine is suspended
		}
		t.sleep(w.faultDuration())
		p.startClock()
		resume()
	}
}

func (w *world) partition(t *task, m *machine) {
	reconnect := w.isolate(only(m.slot) | w.some(w.rand.IntN(w.plan.slots/2+1), w.everyone()))
	t.sleep(w.faultDuration() + w.faultDuration())
	reconnect()
}

func (w *world) oneWayCut(t *task, m *machine) {
	from, to := only(m.slot), w.some(1+w.rand.IntN(w.plan.slots), w.everyone()&^only(m.slot))
	if w.chance(0.5) {
		from, to = to, from
	}
	reconnect := w.cut(from, to)
	t.sleep(w.faultDuration() + w.faultDuration())
	reconnect()
}

// holdFrames delays the frames that a machine sends, often until after the machine has lost its
// disk.
func (w *world) holdFrames(t *task, m *machine) {
	to := w.some(1+w.rand.IntN(w.plan.slots), w.everyone())
	w.note("frames from %d to %v are held", m.slot, to)
	held := w.intercept(func(p *packet) bool { return p.from.machine == m && to.has(p.to) })
	t.sleep(w.faultDuration())
	w.removeRule(held)
	if w.chance(0.5) && w.forgetSomehow(m) {
		w.reseat(t, m.slot)
	}
	t.sleep(w.faultDuration())
	w.note("frames from %d to %v are released", m.slot, to)
	w.release(held, nil)
}

// falsePeerDown closes and reopens the connections to a healthy process.
func (w *world) falsePeerDown(_ *task, m *machine) {
	for slot := range w.some(1+w.rand.IntN(w.plan.slots), w.everyone()&^only(m.slot)).each {
		if p := w.machines[slot].process; p != nil {
			p.input(func() { p.replica.PeerDown(m.slot) })
			w.after(w.net.latency, func() { p.input(func() { p.replica.PeerUp(m.slot) }) })
		}
	}
}

func (w *world) wipeDisk(t *task, m *machine) {
	if w.mayForget(m.slot) {
		w.wipe(m)
		w.restartLater(t, m.slot)
	}
}

func (w *world) oldImage(t *task, m *machine) {
	m.images = append(m.images, w.image(m))
	t.sleep(w.faultDuration())
	if w.mayForget(m.slot) && m == w.machines[m.slot] && len(m.images) > 0 { // a removal erases the images
		w.restore(m, pick(w.rand, m.images...))
		w.restartLater(t, m.slot)
	}
}

// forgetSomehow wipes a machine's disk or restores an old image, and reports whether the fault
// budget allowed that.
func (w *world) forgetSomehow(m *machine) bool {
	switch {
	case !w.mayForget(m.slot):
		return false
	case len(m.images) > 0 && w.chance(0.6):
		w.restore(m, pick(w.rand, m.images...))
	default:
		w.wipe(m)
	}
	return true
}

// reseat starts a slot's process, and waits for it to vote.
func (w *world) reseat(t *task, slot vsr.Slot) bool {
	w.start(w.machines[slot], 0)
	return t.await(10*election, func() bool { return w.seated(slot) })
}

func (w *world) corruptDisk(t *task, m *machine) {
	if !w.mayForget(m.slot) {
		return
	}
	for range pick(w.rand, 1, 1, 2, 6) {
		w.corruptSector(m, pick(w.rand, "", "", "wal/", "blobs/", "index/"))
	}
	t.sleep(w.faultDuration())
	if w.chance(0.5) {
		w.crash(t, m)
	}
}

// corruptDonor makes a machine flip bits in the rebuild data that it sends, and wipes a disk so
// that there is a rebuild.
func (w *world) corruptDonor(t *task, m *machine) {
	w.note("machine %d corrupts the rebuild data that it sends", m.slot)
	m.corruptsBulk = true
	w.inject(&fault{run: (*world).wipeDisk}, w.pickTarget())
	t.sleep(3*election + w.faultDuration())
	m.corruptsBulk = false
}

func (w *world) twinSlot(t *task, m *machine) {
	// A machine whose twin has voted has forgotten, and its watermark can't show that.
	if !w.mayForget(m.slot) || w.twins[m.slot] != nil || !w.survivesImage(m.slot, vsr.Unvouched) {
		return
	}
	d := &disk{fs: memfs.New()}
	if w.chance(0.6) {
		d = w.image(m)
	}
	// Usually the operator believes that the original is dead, and it is only paused.
	resume := func() {}
	if p := m.process; p != nil && w.chance(0.7) {
		resume = p.pause()
	}
	w.twin(m.slot, d, w.some(w.plan.slots-w.rand.IntN(w.plan.slots), w.everyone()))
	twin := w.twins[m.slot] // the slot may be retired meanwhile, and lose its twin
	t.await(w.faultDuration()+4*election, func() bool { return twin.process != nil && twin.process.state.Voter })
	resume()
	for range 3 {
		for from := range w.everyone().each {
			w.net.links[from][m.slot].toTwin = w.chance(0.5)
		}
		t.sleep(w.faultDuration())
	}
	w.untwin(m.slot, w.chance(0.5))
}

func (w *world) someLanes() (lanes []work.Lane) {
	all := w.chance(0.4)
	for lane := range work.Lanes {
		followsAnother := lane == work.Thin || lane == work.Stamp || lane == work.DiskLookup
		if used := !usesBucket(lane) || w.plan.bucket != nil; used && !followsAnother && (all || w.chance(0.3)) {
			lanes = append(lanes, lane)
		}
	}
	if slices.Contains(lanes, work.Compact) { // the two kinds of compaction share their faults
		lanes = append(lanes, work.Thin)
	}
	if slices.Contains(lanes, work.Log) { // and so do the two writers of the log's directory
		lanes = append(lanes, work.Stamp)
	}
	if slices.Contains(lanes, work.Lookup) { // and the two kinds of look-up
		lanes = append(lanes, work.DiskLookup)
	}
	return lanes
}

func (w *world) slowDisk(t *task, m *machine) {
	lanes := w.someLanes()
	w.note("disk %d is slow on lanes %v", m.slot, lanes)
	for _, lane := range lanes {
		m.slowness[lane] = pick(w.rand, tick, election/2)
	}
	t.sleep(2 * w.faultDuration())
	clear(m.slowness[:])
}

func (w *world) hungDisk(t *task, m *machine) {
	p, lanes := m.process, w.someLanes()
	if p == nil {
		return
	}
	w.note("disk %d hangs on lanes %v", m.slot, lanes)
	var frees []func()
	for _, lane := range lanes {
		frees = append(frees, p.hang(lane))
	}
	t.sleep(w.faultDuration() + w.faultDuration())
	w.note("disk %d works again", m.slot)
	for _, free := range frees {
		free()
	}
}

func (w *world) fullDisk(t *task, m *machine) {
	w.note("disk %d is nearly full", m.slot)
	w.everFinite = true
	m.disk.fs.SetCapacity(m.disk.fs.Bytes() + 1 + w.rand.Int64N(8<<10))
	m.diskFull = true
	if m.process != nil {
		m.process.diskWasFull = true
	}
	t.sleep(w.faultDuration())
	m.disk.fs.SetCapacity(0)
}

// operatorAction sends a running cluster one of an operator's commands, whether or not the command
// is wise.
func (w *world) operatorAction(_ *task, m *machine) {
	p := m.process
	if p == nil {
		return
	}
	switch w.rand.IntN(4) {
	case 0:
		w.found(p)
	case 1:
		w.sendSettingsChange(p, w.newSettingsChange(w.editSettings))
	case 2:
		ceiling := pick[int64](w.rand, 0, 16<<10, 64<<10)
		p.input(func() { p.replica.SetRebuildMaxRate(ceiling) })
	default:
		successor := pick(w.rand, w.machines...).slot
		p.input(func() { p.replica.Protocol().HandOver(successor, "meddling") })
	}
}
