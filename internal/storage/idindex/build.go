package idindex

import (
	"errors"
	"fmt"
)

const temporarySuffix = ".tmp"

// A builder writes one run, front to back, a step at a time. The run's filters are
// in memory from the start, so that it never goes into use without them.
type builder struct {
	disk    *disk
	run     *run
	inputs  []*run  // of a merge
	sorter  *sorter // of a list
	sources [classes]merger
	class   class // whose pages are being written; classes once all have been
	next    int64 // block
	buffer  []byte
	parity  parity
}

// buildFromList starts a run that holds a list's ids.
func (x *Index) buildFromList(list *idList) (*builder, error) {
	b := &builder{sorter: newSorter(list, x.scratch.borrow(len(list.keys)))}
	var ids [classes]int64
	for c := range classes {
		b.sources[c].cursors, ids[c] = []cursor{b.sorter.cursor(c)}, b.sorter.ids(c)
	}
	return b, x.begin(b, list.span(), ids, list.times, 0)
}

// buildFromRuns starts a run that replaces the inputs, which leave no gap.
func (x *Index) buildFromRuns(inputs []*run) (*builder, error) {
	b := &builder{inputs: inputs}
	var ids [classes]int64
	var times timeline
	whole := span{inputs[0].span.first, inputs[0].span.first}
	for _, r := range inputs {
		for c := range classes {
			b.sources[c].cursors = append(b.sources[c].cursors, r.cursor(c, whole.end))
			ids[c] += r.sections[c].ids
		}
		times = append(times, r.times...)
		whole.end = r.span.end
	}
	return b, x.begin(b, whole, ids, times, x.chores.filterBytes())
}

// begin sizes the run for at most the given numbers of ids, and creates its file.
// Taken is the memory that unfinished merges hold.
func (x *Index) begin(b *builder, s span, ids [classes]int64, times timeline, taken int64) (err error) {
	if s.size() > maxRunSpan {
		return fmt.Errorf("id index: %d ids are too many for one segment", s.size())
	}
	d := &x.disk
	r := d.newRun(s, x.sequence.Add(1), runSuffix)
	r.times = times.simplified(trailerPeriods(d.blockBytes))
	if r.file, err = d.fs.Create(r.path()+temporarySuffix, d.mode()); err != nil {
		return err
	}
	x.mu.RLock()
	scatteredIDs := x.scatteredIDs
	x.mu.RUnlock()
	blocks := int64(1)
	for c := range r.sections {
		section := &r.sections[c]
		section.homes = homesFor(ids[c], d.blockBytes)
		section.filterBlocks = filterBlocksFor(ids[c], d.blockBytes)
		filterBytes := section.filterBlocks * int64(d.blockBytes)
		section.filterCount = x.budget.filtersFor(filterBytes, taken, scatteredIDs)
		taken += section.filterCount * filterBytes
		for i := range int(section.filterCount) {
			section.filters[i] = newFilter(i, section.filterBlocks, d.blockBytes)
		}
		b.sources[c].stepBytes = d.stepBytes
		blocks += section.homes + section.filterBlocks*section.filterCount
	}
	b.aim(d, r, blocks)
	return nil
}

// aim gets ready to write a run of about so many blocks.
func (b *builder) aim(d *disk, r *run, blocks int64) {
	r.groups = groupsFor(blocks)
	b.disk, b.run, b.parity = d, r, make(parity, r.groups*int64(d.blockBytes))
	b.buffer = buffer(int(min(int64(d.stepBytes), (blocks+r.groups)*int64(d.blockBytes))))
}

// advance takes a builder one step on, and puts its run into use if that was the
// last. After an error the builder has been abandoned.
func (x *Index) advance(b *builder) (done bool, err error) {
	if done, err = x.write(b); done {
		x.mu.Lock()
		defer x.mu.Unlock()
		x.runs = append(x.runs, b.run)
		x.prune() // which retires a merge's inputs
		if b.sorter != nil {
			x.keepSorter(b)
		}
		x.changed.Store(true)
	}
	return done, err
}

// write takes a builder one step on, or abandons it.
func (x *Index) write(b *builder) (done bool, err error) {
	before := b.next
	done, err = b.step()
	x.counters.written.Add((b.next - before) * int64(x.disk.blockBytes))
	if err != nil {
		return false, errors.Join(err, b.abandon())
	}
	return done, nil
}

// step writes one buffer of blocks. After the last, it makes the run durable.
func (b *builder) step() (done bool, err error) {
	blockBytes := b.disk.blockBytes
	offset, filled := b.next*int64(blockBytes), 0
	for ; filled < len(b.buffer) && !done; filled += blockBytes {
		block := b.buffer[filled : filled+blockBytes]
		if done, err = b.fill(block); err != nil {
			return false, err
		}
		b.parity.add(block, b.next)
		b.run.stamp(block, b.next)
		b.next++
	}
	if _, err := b.run.file.WriteAt(b.buffer[:filled], offset); err != nil || !done {
		return false, err
	}
	if err := b.run.file.Sync(); err != nil {
		return false, err
	}
	if err := b.disk.fs.Rename(b.run.path()+temporarySuffix, b.run.path()); err != nil {
		return false, err
	}
	return true, b.disk.fs.SyncDir(directory)
}

// fill produces the file's next block, and reports whether that is the trailer.
func (b *builder) fill(block []byte) (last bool, err error) {
	clear(block)
	for ; b.class < classes; b.class++ {
		s, source := &b.run.sections[b.class], &b.sources[b.class]
		if s.pages == 0 {
			if err := source.start(); err != nil {
				return false, err
			}
		}
		if s.pages < s.homes || source.least() != exhausted {
			return false, b.fillPage(block, s, source)
		}
		*source = merger{} // lets its buffers go
	}
	for c := range classes {
		s := &b.run.sections[c]
		if i := b.next - b.run.firstFilterBlock(c); i < s.filterBlocks*s.filterCount {
			s.filters[i/s.filterBlocks].copyOut(block, i%s.filterBlocks)
			return false, nil
		}
	}
	if b.next < b.run.blocks()-1 {
		copy(block, b.parity.of(block, b.next))
		return false, nil
	}
	b.run.appendTrailer(block[:0])
	return true, nil
}

// fillPage takes the entries whose home is this page or an earlier one, while they fit.
func (b *builder) fillPage(p page, s *section, source *merger) error {
	count := 0
	for room := pageEntries(len(p)); count < room; count++ {
		head := source.least()
		if head == exhausted || head.among(s.homes) > s.pages {
			break
		}
		e, err := source.take(head)
		if err != nil {
			return err
		}
		p.set(count, e.hash, e.position-b.run.span.first)
	}
	p.setCount(count)
	for number := range s.filterCount {
		s.filters[number].addPage(p)
	}
	s.ids += int64(count)
	s.pages++
	return nil
}

// failedInput returns the run whose reading gave the last error, if any did.
func (b *builder) failedInput() *run {
	if b.class == classes {
		return nil
	}
	return b.sources[b.class].failed
}

// abandon gives up an unfinished run.
func (b *builder) abandon() error {
	// If this fails, the next Open deletes the file.
	_ = b.disk.fs.Remove(b.run.path() + temporarySuffix)
	return b.run.close()
}
