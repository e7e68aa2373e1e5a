package postings

import (
	"errors"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/storage/repair"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A Source is the history that lists are made from.
type Source interface {
	// Collect adds the postings of a range, in calls of [Collector.Decode] that cover each position once.
	Collect(*Collector, Range) error
	// Stamp identifies the record at a position, among the records that any history could have there.
	Stamp(order.Position) (uint64, error)
}

// A Producer gives the pages of a new list, a few at a time.
type Producer interface {
	// Descriptor describes the list. It lacks RowPages until the last page has been given.
	Descriptor() Descriptor
	// Next does one step of work, and returns the next pages, if any are ready. They are valid until the next call. Unless they
	// are the last, they have exactly the given size, which must be that of whole pages. The last call may return
	// [ErrCorrupted] instead, so no page may be used before then.
	Next(bytes int) (pages []byte, done bool, _ error)
	// Rewind begins the same list again.
	Rewind()
}

// An Index keeps the lists of a replica's retained history, as a log-structured merge tree. The small lists of
// level 0 are only in memory, and all other lists are files.
//
// Invariants: the lists are in order and do not overlap. Each was made from confirmed records, or has a stamp that
// matches a confirmed record. So the files that a salvage or a fork leaves behind are never used.
//
// [Index.Step] does all the work. It and [Index.Scrub] each allow one caller at a time. Any goroutine may call the other methods.
type Index struct {
	fs       vfs.FS
	geometry Geometry
	repairs  *repair.Recorder

	lists     atomic.Pointer[[]*List] // never changed in place
	version   atomic.Uint64           // counts the changes of lists
	mu        sync.Mutex              // held to replace lists, and guards discarded
	discarded []string                // the names of files to delete

	opened    bool
	found     []Descriptor // files of an earlier process whose stamps have not been checked, in order
	collector Collector
	merges    [Levels]*fileMerge // those under way, by the level of the result; that of level 0 stores the collector's list
	steps     int

	lack        atomic.Pointer[Lack]
	download    atomic.Pointer[Download] // under way
	downloaded  atomic.Pointer[Download] // committed, and not adopted yet
	farBehind   bool                     // so many lists are missing that they should be downloaded
	peersDiffer bool                     // a downloaded list was not of this history, so no more are wanted

	scrubber scrubber
}

// NewIndex returns an index that has not looked at the disk yet.
func NewIndex(fs vfs.FS, geometry Geometry, repairs *repair.Recorder) *Index {
	x := &Index{fs: fs, geometry: geometry, repairs: repairs, collector: Collector{StepPostings: leafStepPostings}}
	x.lists.Store(new([]*List))
	return x
}

// Geometry returns the ranges that lists may have.
func (x *Index) Geometry() Geometry { return x.geometry }

// Version changes whenever the lists do, and when a download ends.
func (x *Index) Version() uint64 { return x.version.Load() }

// Lists returns the lists in order. The caller must not change the slice.
func (x *Index) Lists() []*List { return *x.lists.Load() }

// firstEndingFrom returns the index of the first list that ends at or after a position.
func firstEndingFrom(lists []*List, p order.Position) int {
	return sort.Search(len(lists), func(i int) bool { return lists[i].Last >= p })
}

// Covering returns the list that has a position, or nil.
func (x *Index) Covering(p order.Position) *List {
	lists := x.Lists()
	if i := firstEndingFrom(lists, p); i < len(lists) && lists[i].First <= p {
		return lists[i]
	}
	return nil
}

// Unlisted returns how many positions of a range have no list.
func (x *Index) Unlisted(r Range) order.Position {
	count := max(r.Last+1, r.First) - r.First
	for _, l := range x.Lists() {
		if first, last := max(l.First, r.First), min(l.Last, r.Last); first <= last {
			count -= last - first + 1
		}
	}
	return count
}

// Bytes returns the size of all the lists.
func (x *Index) Bytes() int64 { return bytesOf(x.Lists()) }

func bytesOf(lists []*List) (total int64) {
	for _, l := range lists {
		total += l.Bytes()
	}
	return total
}

// Reject gives up a list that is damaged, so that it is made again. It does nothing if the list is already gone.
func (x *Index) Reject(damaged *List) {
	if x.replace(func(l *List) bool { return l.Descriptor == damaged.Descriptor }, nil) {
		x.repairs.Record(pathOf(damaged.String()), "this posting list is damaged; it is made again from the segments")
	}
}

// replace removes some lists, and adds one unless that is nil. It reports whether it removed any.
func (x *Index) replace(remove func(*List) bool, added *List) (removed bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	var lists []*List
	for _, l := range x.Lists() {
		if !remove(l) {
			lists = append(lists, l)
			continue
		}
		removed = true
		if x.inFile(l.Descriptor) {
			x.discarded = append(x.discarded, l.String())
		}
	}
	if added != nil {
		lists = slices.Insert(lists, firstEndingFrom(lists, added.First), added)
	}
	x.lists.Store(&lists)
	x.version.Add(1)
	return removed
}

// add adds a list in place of those that it covers.
func (x *Index) add(added *List) {
	x.replace(func(l *List) bool { return added.First <= l.First && l.Last <= added.Last }, added)
}

// levelOf returns the level that has a range, or -1.
func (x *Index) levelOf(r Range) int {
	for level := range Levels {
		if x.geometry.Around(r.First, level) == r {
			return level
		}
	}
	return -1
}

// Limits say what [Index.Step] may do.
type Limits struct {
	// Wanted runs from the oldest retained position through the last that is confirmed. Lists before it are deleted.
	Wanted Range
	// RoomBytes is the disk space that a merge may take. If it is not positive, the merges under way are abandoned.
	RoomBytes int64
	// Build allows new lists. Without it, Step only deletes lists, and adopts those of an earlier process or of a peer.
	Build bool
}

// Step does a few milliseconds of work, and reports whether there was any. After an error, the index stays usable.
func (x *Index) Step(source Source, limits Limits) (worked bool, err error) {
	if !x.opened {
		return true, x.open()
	}
	expired := func(l *List) bool { return l.Last < limits.Wanted.First }
	if lists := x.Lists(); len(lists) > 0 && expired(lists[0]) {
		x.replace(expired, nil)
	}
	for level, m := range x.merges {
		if m != nil && (limits.RoomBytes <= 0 || !slices.Equal(m.inputs, x.within(m.Descriptor().Range))) {
			x.endMerge(level)
		}
	}
	if r := x.collector.Unfinished(); r != (Range{}) && (r.First < limits.Wanted.First || x.Covering(r.Last) != nil) {
		x.endMerge(0)
		x.collector.Release()
	}
	if worked, err = x.deleteOne(); worked {
		return true, err
	}
	judgeable := max(limits.Wanted.Last, limits.Wanted.First-1) // the last position whose stamp is known, or is not needed
	if len(x.found) > 0 && x.found[0].Last <= judgeable {
		return true, x.adopt(source, limits.Wanted)
	}
	if d := x.downloaded.Load(); d != nil && d.Last <= judgeable {
		return true, x.adoptDownload(source, limits)
	}
	x.noteLack(limits)
	if !limits.Build {
		return false, nil
	}
	// The levels take turns, so that a merge of several minutes does not keep new records from being listed.
	for range Levels {
		x.steps++
		if level := x.steps % Levels; level == 0 {
			worked, err = x.addLeaf(source, limits)
		} else {
			worked, err = x.merge(level, limits)
		}
		if errors.Is(err, ErrCorrupted) {
			x.repairs.Record(directory, "a new posting list was corrupted in memory; it is made again from the segments")
		}
		if worked {
			return true, err
		}
	}
	return false, nil
}

// within returns the lists that end in a range.
func (x *Index) within(r Range) []*List {
	lists := x.Lists()
	return lists[firstEndingFrom(lists, r.First):firstEndingFrom(lists, r.Last+1)]
}

// addLeaf works on a list of level 0. It begins none while any could be merged, which bounds their memory.
func (x *Index) addLeaf(source Source, limits Limits) (worked bool, _ error) {
	if m := x.merges[0]; m != nil {
		if m.written >= limits.RoomBytes { // the list's size is not known beforehand
			return false, nil
		}
		x.collector.Source = source
		return true, x.continueMerge(0)
	}
	r := x.collector.Unfinished()
	if r == (Range{}) && x.mergeable(1) == nil {
		if d := x.download.Load(); d != nil {
			limits.Wanted.First = max(limits.Wanted.First, d.Last+1)
		}
		r = x.newestMissingLeaf(limits.Wanted)
	}
	if r == (Range{}) {
		return false, nil
	}
	leaf, err := x.collector.Make(source, r)
	switch {
	case err == nil:
		x.add(leaf)
	case errors.Is(err, ErrUnfinished):
		return true, nil
	case errors.Is(err, ErrTooLarge) && limits.RoomBytes <= 0:
		return false, nil
	case errors.Is(err, ErrTooLarge):
		x.merges[0], err = x.beginFile(&x.collector, nil, mergeStepBytes)
	}
	return true, err
}

// newestMissingLeaf returns the last range of level 0 that is wanted and has no list, or the zero Range.
func (x *Index) newestMissingLeaf(wanted Range) Range {
	last := x.geometry.Around(wanted.Last+1, 0).First - 1
	for l := x.Covering(last); l != nil; l = x.Covering(last) {
		last = l.First - 1
	}
	if last == 0 || x.geometry.Around(last, 0).First < wanted.First {
		return Range{}
	}
	return x.geometry.Around(last, 0)
}

// mergeable returns the newest lists that make up a list of the given level, or nil.
func (x *Index) mergeable(level int) []*List {
	lists, whole, part := x.Lists(), x.geometry.Around(1, level).Width(), x.geometry.Around(1, level-1).Width()
	count := int(whole / part)
	for i := len(lists) - count; i >= 0; i-- {
		first, last := lists[i].First, lists[i+count-1].Last
		if last-first+1 == whole && last%whole == 0 && !slices.ContainsFunc(lists[i:i+count], func(l *List) bool { return l.Width() != part }) {
			return lists[i : i+count]
		}
	}
	return nil
}

func (x *Index) merge(level int, limits Limits) (worked bool, err error) {
	if x.merges[level] == nil {
		inputs := x.mergeable(level)
		// A list is deleted only when all its records have expired, so it must be narrow beside retention.
		narrow := level == 1 || 4*x.geometry.Around(1, level).Width() <= limits.Wanted.Width()
		if inputs == nil || !narrow || bytesOf(inputs) >= limits.RoomBytes {
			return false, nil
		}
		x.merges[level], err = x.beginMerge(inputs)
		return true, err
	}
	return true, x.continueMerge(level)
}

func (x *Index) continueMerge(level int) error {
	m := x.merges[level]
	done, err := m.step(x.fs)
	if input, ok := errors.AsType[*InputError](err); ok && errors.Is(err, ErrDamaged) {
		x.Reject(input.List)
		x.endMerge(level)
		return nil
	}
	if errors.Is(err, ErrCorrupted) { // the flipped bit may be in an input's digest
		x.replace(func(l *List) bool { return slices.Contains(m.inputs, l) }, nil)
	}
	if done && err == nil {
		x.add(x.listInFile(m.Descriptor(), vfs.Cached))
	}
	if done || err != nil {
		x.endMerge(level)
	}
	return err
}

// Close abandons the merges under way. No other call may be running.
func (x *Index) Close() {
	for level := range x.merges {
		x.endMerge(level)
	}
}
