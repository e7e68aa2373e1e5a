package idindex

import (
	"errors"
	"slices"
)

const (
	// gateBurden is that of the neighbouring runs for which a new gate is worth making.
	gateBurden = tolerableBurden / 2
	// maxSorters is how many of the newest runs keep their ids in memory for a gate to
	// take in. A rebuild's segments arrive a little out of order.
	maxSorters = 4
)

// A gatework is the one thing that is being done to a gate: it is taking in a run,
// or it is being saved. The zero value is nothing.
type gatework struct {
	gate      *gate
	stepBytes int // of the disk, for each step

	run    *run
	source cursor

	saving *builder
}

func (w *gatework) abandon() (err error) {
	if w.saving != nil {
		err = w.saving.abandon()
	}
	*w = gatework{}
	return err
}

// roomy reports whether memory is plentiful enough for gates.
func (x *Index) roomy() bool { return x.scatteredIDs <= x.gatedIDs }

// keepSorter holds on to a new run's ids, if that may save a gate from reading them back.
func (x *Index) keepSorter(b *builder) {
	x.recent = append(x.recent, b)
	for len(x.recent) > 0 && (len(x.recent) > maxSorters || len(x.gates) == 0 || !x.roomy()) {
		x.scratch.giveBack(x.recent[0].sorter.dealt)
		x.recent = slices.Delete(x.recent, 0, 1)
	}
}

// takeSorter returns a run's ids, if they are still in memory.
func (x *Index) takeSorter(r *run) *sorter {
	x.mu.Lock()
	defer x.mu.Unlock()
	i := slices.IndexFunc(x.recent, func(b *builder) bool { return b.run == r })
	if i < 0 {
		return nil
	}
	s := x.recent[i].sorter
	x.recent = slices.Delete(x.recent, i, i+1)
	return s
}

// tendGates takes one step of gatework. Steps that use the disk need credit, as a merge's
// do, except in a rebuild, which earns none.
func (x *Index) tendGates() (more bool, err error) {
	w := &x.chores.gatework
	x.mu.RLock()
	_, urgency := x.pressure()
	copying := x.copying
	x.mu.RUnlock()
	if w.gate == nil {
		// A rebuild has no disk to spare, and puts off saving for as long as it can.
		if err := x.beginGatework(!copying || urgency > 1); w.gate == nil {
			return false, err
		}
	}
	if w.stepBytes > 0 && !copying && urgency <= 1 {
		if x.chores.flushWaits || !x.pacer.allows() {
			return false, nil
		}
		if w.saving == nil {
			urgency = 1 // every id asks the run meanwhile
		}
		x.pacer.spend(int(float64(w.stepBytes) / max(urgency, leastUrgency)))
	}
	if w.saving != nil {
		return true, x.advanceSaving(w)
	}
	return true, x.advanceWidening(w)
}

// beginGatework sets about the next thing that gates need, if there is any.
func (x *Index) beginGatework(maySave bool) (err error) {
	w := &x.chores.gatework
	x.mu.RLock()
	g, r := x.planGatework(maySave)
	blocks := x.budget.gateBlocks(x.scatteredIDs, x.disk.blockBytes)
	x.mu.RUnlock()
	switch {
	case r == nil && g == nil:
		return nil
	case r == nil:
		if w.saving, err = x.beginSaving(g); err == nil {
			w.gate, w.stepBytes = g, len(w.saving.buffer)
		}
		return err
	case g == nil:
		g = x.newGate(r.span.first, blocks, len(x.gates)+1)
		x.mu.Lock()
		x.gates = append(x.gates, g)
		x.survey()
		x.mu.Unlock()
	}
	*w = gatework{gate: g, run: r, source: r.cursor(scattered, 0)}
	if s := x.takeSorter(r); s != nil {
		w.source = s.cursor(scattered)
	} else {
		w.stepBytes = min(x.disk.stepBytes, int(r.sections[scattered].pages)*r.blockBytes)
	}
	g.ids += r.sections[scattered].ids
	return nil
}

// planGatework returns a gate and a run for it to take in, or only a gate to be saved,
// or only a run with which to begin a new gate.
//
// A gate is saved when it is half full and when it is full. After a restart it takes
// in the later runs again, which until then are asked one by one.
func (x *Index) planGatework(maySave bool) (*gate, *run) {
	for _, g := range x.gates {
		next, full := x.nextFor(g)
		if unsaved := g.ids - g.savedIDs; maySave && (unsaved >= g.capacity()/2 || full && unsaved >= g.capacity()/8) {
			return g, nil
		} else if next != nil {
			return g, next
		}
	}
	return nil, x.firstForNewGate()
}

// nextFor returns a neighbour that the gate can take in. Failing that, it reports
// whether the gate lacks room even for a small one.
func (x *Index) nextFor(g *gate) (next *run, full bool) {
	for _, r := range overlapping(x.runs, span{max(g.span.first, 1) - 1, g.span.end + 1}) {
		switch ids := r.sections[scattered].ids; {
		case !x.mayGate(r):
		case g.ids+ids <= g.capacity():
			return r, false
		case ids*gateBurden <= g.capacity():
			full = true
		}
	}
	return nil, full
}

func (x *Index) mayGate(r *run) bool { return r.gate == nil && x.roomy() && x.chores.mergeOf(r) < 0 }

// firstForNewGate returns the first of enough neighbouring runs to be worth a gate.
func (x *Index) firstForNewGate() (first *run) {
	blockBytes := x.disk.blockBytes
	blocks := x.budget.gateBlocks(x.scatteredIDs, blockBytes)
	if blocks == 0 || !x.roomy() || !x.hasRoomForGate(blocks) {
		return nil
	}
	var burden float64
	for i, r := range x.runs {
		ids := r.sections[scattered].ids
		if i > 0 && r.span.first > x.runs[i-1].span.end {
			first = nil
		}
		switch {
		case !x.mayGate(r) || ids*gateBurden > filterCapacity(blocks, blockBytes):
			first = nil
		case ids == 0:
		case first == nil:
			first, burden = r, r.scatteredBurden()
		default:
			burden += r.scatteredBurden()
			if burden >= gateBurden {
				return first
			}
		}
	}
	return nil
}

// advanceWidening adds a step's worth of the run's ids to the gate.
func (x *Index) advanceWidening(w *gatework) error {
	for room := x.disk.stepBytes / entryBytes; room > 0; room -= len(w.source.entries) {
		w.source.entries = nil
		if err := w.source.refill(x.disk.stepBytes); err != nil {
			if x.dropIfDamaged(w.run, err) {
				err = nil
			}
			return errors.Join(err, w.abandon())
		}
		if len(w.source.entries) == 0 {
			x.finishWidening(w)
			break
		}
		for i := range w.gate.filters {
			w.gate.filters[i].addBesideReaders(w.source.entries)
		}
	}
	return nil
}

func (x *Index) finishWidening(w *gatework) {
	if s := w.source.sorter; s != nil {
		x.scratch.giveBack(s.dealt)
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	w.gate.span = w.gate.span.union(w.run.span)
	x.survey()
	*w = gatework{}
}

func (x *Index) advanceSaving(w *gatework) error {
	g, r := w.gate, w.saving.run
	done, err := x.write(w.saving)
	if done || err != nil {
		*w = gatework{}
	}
	if !done {
		return err
	}
	g.saved, g.savedIDs = g.span, g.ids
	return errors.Join(r.close(), g.replaceFile(&x.disk, r.path()))
}
