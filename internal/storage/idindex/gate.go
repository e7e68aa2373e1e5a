package idindex

import (
	"cmp"
	"errors"
	"slices"
)

// gateFilters in a row let through one absent id in 240.
const gateFilters = 3

// A gate is the first few filters of many neighbouring runs, held in common. It answers
// for the scattered ids at a span of positions, and the runs that lie within that span
// are asked only about the ids that it lets through.
//
// So fifty runs cost as many probes as one, and need not be merged: a gate is what a
// merge would have done for the filters, without what it would have done to the disk.
// False alarms multiply, so a bit in a gate is worth as much as a bit in a run. The price
// is that there are more runs to raise them, and so gates are used only while memory is
// plentiful. Beyond that, merges take over and the gates go.
//
// A gate is made empty, and widens by taking in one neighbouring run after another
// (widen.go). It states a fact about the log, not about those runs, and stays true
// when they are merged, lost or made again.
type gate struct {
	span    span // guarded by Index.mu, and changed only once the filters hold all of it
	filters [gateFilters]filter
	bytes   int64 // without any part of the rack
	behind  int   // runs with scattered ids; guarded by Index.mu
	// outgrown: history is far past what gates can serve, and merges have not kept up.
	// Its runs then count as if it were gone. Guarded by Index.mu.
	outgrown bool

	// The rest is Work's own.
	ids      int64
	saved    span // as it was when its file was written
	savedIDs int64
	path     string // of that file, if there is one
}

// newGate makes an empty gate, whose filters each have a number of blocks. It is
// to be one of so many.
func (x *Index) newGate(at uint64, blocks int64, gates int) *gate {
	g, blockBytes := &gate{span: span{at, at}}, x.disk.blockBytes
	racked := blocks == x.budget.fullGateBlocks(blockBytes) && gates >= minRackedGates && x.rack.lend(g, blocks, blockBytes)
	for i := range g.filters {
		if i > 0 || !racked {
			g.filters[i] = newFilter(maxFilters+i, blocks, blockBytes)
			g.bytes += blocks * int64(blockBytes)
		}
	}
	return g
}

func (x *Index) freeGate(g *gate) {
	x.rack.reclaim(g)
	for i := range g.filters {
		g.filters[i].free()
	}
}

func (g *gate) capacity() int64 { return g.filters[0].capacity() }

func (x *Index) gateBytes() int64 {
	bytes := x.rack.size.Load()
	for _, g := range x.gates {
		bytes += g.bytes
	}
	return bytes
}

// surveyGates tells each run which gate it is behind.
func (x *Index) surveyGates() {
	for _, r := range x.runs {
		r.gate = nil
	}
	for _, g := range x.gates {
		g.behind, g.outgrown = 0, x.scatteredIDs > x.gatedIDs+x.gatedIDs/2
		for _, r := range overlapping(x.runs, g.span) {
			if r.gate == nil && g.span.includes(r.span) {
				r.gate, g.behind = g, g.behind+int(min(r.sections[scattered].ids, 1))
			}
		}
	}
}

// narrowGates cuts gates back to before any positions that Add has been given again. As a
// rule they have the same ids as before, but not once an operator has given up some of
// the log. The new ids are in tables until this has been done.
func (x *Index) narrowGates() (more bool, err error) {
	x.mu.RLock()
	none := x.redone.size() == 0
	x.mu.RUnlock()
	if none {
		return false, nil
	}
	var narrowed []*gate
	x.mu.Lock()
	for _, g := range x.gates {
		if g.span.overlaps(x.redone) {
			g.span.end, narrowed = max(g.span.first, x.redone.first), append(narrowed, g)
		}
	}
	x.redone = span{}
	x.survey()
	x.mu.Unlock()
	for _, g := range narrowed {
		if x.chores.gatework.gate == g {
			err = errors.Join(err, x.chores.gatework.abandon())
		}
		g.saved, g.savedIDs = span{}, 0
		err = errors.Join(err, g.replaceFile(&x.disk, ""))
	}
	if len(narrowed) > 0 {
		err = errors.Join(err, x.disk.fs.SyncDir(directory))
	}
	return true, err
}

// dropGate deletes one gate that no longer earns its memory.
func (x *Index) dropGate() (more bool, err error) {
	x.mu.RLock()
	needed := 1
	if len(x.gates) > 0 && !x.roomy() {
		needed = tolerableBurden // merges are taking over, and the large ones need its memory
	}
	i := slices.IndexFunc(x.gates, func(g *gate) bool { return g.behind < needed && g != x.chores.gatework.gate })
	x.mu.RUnlock()
	if i < 0 {
		return false, nil
	}
	x.mu.Lock()
	g := x.gates[i]
	x.gates = slices.Delete(x.gates, i, i+1)
	x.survey()
	x.mu.Unlock()
	x.freeGate(g)
	return true, g.replaceFile(&x.disk, "")
}

// replaceFile deletes the gate's last file. If a crash undoes that, the next Open does it.
func (g *gate) replaceFile(d *disk, path string) error {
	path, g.path = g.path, path
	if path == "" {
		return nil
	}
	return d.fs.Remove(path)
}

// beginSaving starts to write a gate, in the form of a run that has filters and no pages.
// The gate must not change until that is done.
func (x *Index) beginSaving(g *gate) (b *builder, err error) {
	d := &x.disk
	r := d.newRun(g.span, x.sequence.Add(1), gateSuffix)
	if r.file, err = d.fs.Create(r.path()+temporarySuffix, d.mode()); err != nil {
		return nil, err
	}
	s := &r.sections[scattered]
	s.ids, s.filterBlocks, s.filterCount = g.ids, int64(g.filters[0].blocks), gateFilters
	for i := range g.filters {
		s.filters[i] = g.filters[i]
		s.filters[i].mapped = false // or closing r would free it
	}
	b = &builder{class: classes}
	b.aim(d, r, r.blocks())
	return b, nil
}

// loadGates takes into use the files that Open has found, and closes them. Any that
// is damaged, or has a successor, or does not fit in memory, is deleted.
func (x *Index) loadGates(files []*run) (err error) {
	slices.SortFunc(files, func(a, b *run) int { return cmp.Compare(b.span.size(), a.span.size()) })
	for _, r := range files {
		x.sequence.Store(max(x.sequence.Load(), r.sequence))
		if err == nil {
			if err = x.loadGate(r, len(files)); errors.Is(err, ErrDamaged) {
				err = x.disk.fs.Remove(r.path())
			}
		}
		err = errors.Join(err, r.close())
	}
	return err
}

func (x *Index) loadGate(r *run, gates int) error {
	s := &r.sections[scattered]
	if len(x.runs) == 0 || r.seed != x.disk.seed || s.filterCount != gateFilters || !x.hasRoomForGate(s.filterBlocks) ||
		slices.ContainsFunc(x.gates, func(g *gate) bool { return g.span.includes(r.span) }) {
		return ErrDamaged
	}
	g := x.newGate(r.span.first, s.filterBlocks, gates)
	stepBlocks := min(int64(openStepFactor*x.disk.stepBytes/r.blockBytes), s.filterBlocks)
	memory := buffer(int(stepBlocks) * r.blockBytes)
	for i := range g.filters {
		for block := int64(0); block < s.filterBlocks; block += stepBlocks {
			piece := memory[:int(min(stepBlocks, s.filterBlocks-block))*r.blockBytes]
			if err := r.read(piece, r.firstFilterBlock(scattered)+int64(i)*s.filterBlocks+block); err != nil {
				x.freeGate(g)
				if errors.Is(err, ErrDamaged) {
					x.disk.repairs.Record(r.path(), dropRemedy)
				}
				return err
			}
			g.filters[i].copyIn(piece, block)
		}
	}
	g.span, g.saved, g.ids, g.savedIDs, g.path = r.span, r.span, s.ids, s.ids, r.path()
	x.gates = append(x.gates, g)
	return nil
}

// hasRoomForGate reports whether there may be another, with filters of so many blocks.
func (x *Index) hasRoomForGate(blocks int64) bool {
	for _, g := range x.gates {
		blocks += int64(g.filters[0].blocks)
	}
	return blocks <= maxFullGates*x.budget.fullGateBlocks(x.disk.blockBytes)
}
