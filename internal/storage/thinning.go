package storage

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/kept"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

// A segment goes through three stages, and is one element of the same list in all three:
//
//	retained ──Expire──► expired, but still whole ──thinning──► only kept receipts ──DropKept──► gone
//
// So checkpoints, garbage collection, copies, repairs and the scrubber treat kept receipts as they treat any
// segment. A receipt stays at its record's position, so its entry in the id index stays valid too.

// tinyKeptDivisor gives the size of a file of kept receipts, as a share of a segment's, below which the next thinning
// always writes the file again. That is 256 KiB by default, which costs little more than the sync of a new file.
const tinyKeptDivisor = 256

// A Thinning is a compaction that replaces the oldest whole segments by their kept receipts. One checkpoint
// begins it, [Store.Thin] does the work in the background, and a later checkpoint takes in the result.
//
// The result is a function of the plan and the inputs. Both are in every checkpoint until the thinning ends,
// so a restart or a copy only repeats the work.
type Thinning struct {
	plan           checkpoint.Thinning
	inputs         []*sealedSegment // small files of kept receipts to merge, and then whole segments
	taken          atomic.Int64     // how many of the inputs have been read to their ends
	done           atomic.Bool
	unwrittenBytes atomic.Int64 // of the receipts that those inputs have left, and that are in no finished file yet
	merged         atomic.Int64 // how many receipts of thinned inputs have been read
	unwritten      atomic.Int64 // about how many receipts are only in memory

	outputs []*sealedSegment // the files that are finished; Store.writing guards it until done is set

	// Only Store.Thin uses these.
	builder *kept.Builder // of the next output, or nil
	next    segment.Span  // of that output so far
	section kept.Section  // of the thinned input that is being merged
	from    Position      // the next position to read in that section
	layout  kept.Layout   // of that output, once it is being written
	pieces  [][]byte      // what is left to write of it
}

// A Sieve passes keep some of the receipts that an expired segment leaves, in order of position within each
// section. It is called for the same segment until it reports that it is done. After an error it is called again.
type Sieve func(span segment.Span, keep func(*kept.Receipt)) (done bool, err error)

// ThinningOptions decide what a thinning takes in, and what files it makes.
type ThinningOptions struct {
	// MaxBytes bounds the whole segments that are read, and MaxReceiptBytes what they may leave. The first segment is always taken.
	MaxBytes, MaxReceiptBytes int64
	MaxLastAge                time.Duration // a later segment is left whole
	SegmentBytes              int64         // a file is ended once it has half this size
	ChunkBytes                int
	// AgeStep, unless it is zero, keeps apart the receipts of different periods of this length.
	// Then [Appender.DropKept] need not wait for newer receipts.
	AgeStep time.Duration
}

// BeginThinning starts to thin the oldest expired segments. It returns their size, which is zero if there
// are none. No other thinning may be under way.
func (a *Appender) BeginThinning(o ThinningOptions) (bytes int64) {
	end, receiptBytes := a.thinned, int64(0)
	for ; end < a.expired && a.held[end].LastAge <= o.MaxLastAge; end++ {
		receiptBytes += a.held[end].receiptBytes()
		if bytes > 0 && (bytes+a.held[end].Size > o.MaxBytes || receiptBytes > o.MaxReceiptBytes) {
			break
		}
		bytes += a.held[end].Size
	}
	if bytes > 0 {
		a.resumeThinning(checkpoint.Thinning{
			First: a.held[a.firstToMerge(o)].First, End: a.held[end-1].End(), SegmentBytes: o.SegmentBytes, ChunkBytes: o.ChunkBytes,
		})
	}
	return bytes
}

// firstToMerge returns the index of the first input of a new thinning. A small file is merged once the files
// after it are as large, as the digits of a binary counter carry. So the files stay few, and each receipt is written a few times.
func (a *Appender) firstToMerge(o ThinningOptions) int {
	var since time.Duration
	if o.AgeStep > 0 {
		since = a.held[a.thinned].LastAge.Truncate(o.AgeStep)
	}
	first, laterBytes := a.thinned, o.SegmentBytes/tinyKeptDivisor
	for i := a.thinned - 1; i >= 0 && 2*a.held[i].Size < o.SegmentBytes && a.held[i].LastAge >= since; i-- {
		if a.held[i].Size <= laterBytes {
			first = i
		}
		laterBytes += a.held[i].Size
	}
	return first
}

func (a *Appender) resumeThinning(plan checkpoint.Thinning) {
	if plan != (checkpoint.Thinning{}) {
		a.thinning = &Thinning{plan: plan, inputs: slices.Clone(a.held[countBefore(a.held, plan.First):countBefore(a.held, plan.End)])}
	}
}

// EndThinning puts the outputs of the thinning in the place of its inputs. [Store.ThinningDone] must hold.
// The inputs' files are deleted only after a later checkpoint has been committed.
//
// With agesByPositions, a file gets the age of the last position that it stands for, and not that of its last receipt.
// [Appender.DropKept] then reports no position that is younger than its limit.
func (a *Appender) EndThinning(agesByPositions bool) {
	t := a.thinning
	first, end := countBefore(a.held, t.plan.First), countBefore(a.held, t.plan.End)
	thinned := slices.Concat(a.held[:first], t.outputs)
	if last := len(thinned) - 1; last >= 0 { // it also stands for the later positions, which have left no receipt
		longer := thinned[last].listing()
		longer.Count = int(t.plan.End - longer.First)
		if agesByPositions {
			longer.LastAge = a.held[end-1].LastAge
		}
		thinned[last] = writtenSegment(longer)
	}
	a.expired += len(thinned) - end
	a.held, a.thinned, a.thinning = append(thinned, a.held[end:]...), len(thinned), nil
	a.countKept()
	a.store.options.Probe("store: segments thinned")
}

// DropKept forgets the oldest files of kept receipts, as far as all their receipts are from a log's age of at most maxLastAge.
// It returns the last position of those files, or zero. No thinning may be under way.
func (a *Appender) DropKept(maxLastAge time.Duration) (through Position) {
	for a.thinned > 0 && a.held[0].LastAge <= maxLastAge {
		through = a.held[0].End() - 1
		a.held, a.thinned, a.expired = a.held[1:], a.thinned-1, a.expired-1
		a.store.options.Probe("store: kept receipts dropped")
	}
	a.countKept()
	return through
}

// FirstOfFile returns the first position of the file of kept receipts that stands for a position, or zero if that is before all such files.
func (a *Appender) FirstOfFile(p Position) Position {
	begun := countBefore(a.held[:a.thinned], p+1)
	if begun == 0 {
		return 0
	}
	return a.held[begun-1].First
}

func (a *Appender) countKept() {
	a.kept = kept.Layout{}
	for _, each := range a.held[:a.thinned] {
		for s := range a.kept {
			a.kept[s].Count += each.kept[s].Count
			a.kept[s].Bytes += each.kept[s].Bytes
		}
	}
}

// ThinningDone returns nil if a history's thinning has its result. It returns [ErrBusy] if [Store.Thin] has
// more to do, and [ErrDamaged] if that work waits for a repair.
func (s *Store) ThinningDone(h *History) error {
	t := h.thinning
	if t.done.Load() {
		return nil
	}
	if taken := int(t.taken.Load()); taken < len(t.inputs) {
		if input := t.inputs[taken]; input.image.Load() == nil && !s.blobs.Has(*input.ref.Load()) {
			return AsDamage(blob.ErrMissing)
		}
	}
	return ErrBusy
}

// writesPerRead is about how many receipts a thinning writes in the time that it takes to read one record.
const writesPerRead = 4

// ThinningProgress returns the part of a history's thinning that is done, given how many records its sieve has read.
// Merging and writing count too, so the part grows with nearly every step.
func (h *History) ThinningProgress(recordsRead int64) float64 {
	t, total := h.thinning, 0
	for _, input := range t.inputs {
		total += cmp.Or(input.kept.Count(), input.Count)
	}
	return float64(recordsRead+t.merged.Load()-t.unwritten.Load()/writesPerRead) / float64(total)
}

// ThinningBytes returns about how much a history's thinning may still write, if every record leaves a receipt.
func (h *History) ThinningBytes() (bytes int64) {
	if t := h.thinning; t != nil && !t.done.Load() {
		for _, input := range t.inputs[t.taken.Load():] {
			bytes += input.receiptBytes()
		}
		bytes += t.unwrittenBytes.Load()
	}
	return bytes
}

// receiptBytes returns about how much a thinning writes for a segment, if every record leaves a receipt.
func (s *sealedSegment) receiptBytes() int64 {
	return cmp.Or(s.kept.Bytes(), int64(s.Count)*(kept.MinReceiptBytes+2))
}

// A thinner is what [Store.Thin] has open. It lasts longer than a [Thinning] that a rollback or an install has given up.
type thinner struct {
	of     atomic.Pointer[Thinning]
	output *blob.Writer // or nil
}

// switchTo discards the unfinished output of any thinning but next, which may be nil.
func (t *thinner) switchTo(next *Thinning) {
	if t.of.Load() == next {
		return
	}
	if t.output != nil {
		t.output.Abort()
	}
	t.output = nil
	t.of.Store(next)
}

// ThinningAbandoned reports whether the store may hold an unfinished output that a history has no use for.
func (s *Store) ThinningAbandoned(h *History) bool {
	of := s.thinner.of.Load()
	return of != nil && of != h.thinning && !of.done.Load()
}

// DiscardAbandonedThinning deletes such an output. It belongs on Thin's lane.
func (s *Store) DiscardAbandonedThinning(h *History) { s.thinner.switchTo(h.thinning) }

// Thin does one bounded step of a history's thinning, for which [Store.ThinningDone] must return [ErrBusy].
// Its calls must not overlap. Damage is no error here: Damaged lists it, and the step is repeated after the repair.
func (s *Store) Thin(h *History, sieve Sieve) (err error) {
	t := h.thinning
	s.thinner.switchTo(t)
	taken := int(t.taken.Load())
	switch {
	case s.thinner.output != nil:
		err = s.writeKept(t)
	case taken == len(t.inputs):
		t.done.Store(true)
	default:
		err = s.takeInput(t, taken, sieve)
	}
	if IsFatal(err) {
		return err
	}
	return nil
}

// takeInput reads some of an input. If that ends the input, it may begin to write an output.
func (s *Store) takeInput(t *Thinning, number int, sieve Sieve) (err error) {
	input := t.inputs[number]
	if t.builder == nil {
		t.builder, t.next = kept.NewBuilder(input.First), segment.Span{First: input.First}
	}
	before := t.builder.Count()
	keep := func(r *kept.Receipt) {
		t.builder.Add(r)
		t.next.LastAge = input.LastAge
	}
	done := false
	if input.thinned() {
		done, err = s.mergeKept(t, input, keep)
		t.merged.Add(int64(t.builder.Count() - before))
	} else {
		done, err = sieve(input.Span, keep)
	}
	t.unwritten.Store(int64(t.builder.Count()))
	if err != nil || !done {
		return err
	}
	t.unwrittenBytes.Store(t.builder.Bytes())
	t.taken.Add(1)
	t.next.Count = int(input.End() - t.next.First)
	if ends := number == len(t.inputs)-1 || 2*t.builder.Bytes() >= t.plan.SegmentBytes; !ends || t.builder.Count() == 0 {
		return nil
	}
	t.layout, t.pieces = t.builder.Finish()
	t.builder, t.next.Size = nil, t.layout.Bytes()
	s.thinner.output, err = s.blobs.Create(max(t.plan.ChunkBytes, int(t.next.Size/blob.MaxChunks)+1))
	return err
}

// mergeKept passes keep the next few receipts of an input that is thinned already.
func (s *Store) mergeKept(t *Thinning, input *sealedSegment, keep func(*kept.Receipt)) (done bool, err error) {
	s.options.Probe("store: kept receipts merged")
	next, err := s.readKept(input.listing(), t.section, max(t.from, input.First), keep)
	if err != nil {
		return false, err
	}
	t.from = next
	if next == input.End() {
		done = t.section == kept.Dated
		t.section, t.from = kept.Dated-t.section, 0
	}
	return done, nil
}

// writeKept writes the next piece of an output, or commits the output.
func (s *Store) writeKept(t *Thinning) error {
	if len(t.pieces) > 0 {
		_, err := s.thinner.output.Write(t.pieces[0])
		t.unwritten.Add(-t.unwritten.Load() / int64(len(t.pieces)))
		t.pieces[0], t.pieces = nil, t.pieces[1:]
		return err
	}
	s.writing.Lock() // so that garbage collection never finds the blob without its listing
	defer s.writing.Unlock()
	ref, err := s.thinner.output.Commit()
	if err == nil {
		s.thinner.output = nil
		t.unwrittenBytes.Store(0)
		t.outputs = append(t.outputs, writtenSegment(checkpoint.Segment{Span: t.next, Ref: ref, Kept: t.layout}))
	}
	return err
}
