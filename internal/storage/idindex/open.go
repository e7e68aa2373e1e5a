package idindex

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"path"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/storage/repair"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// Options configure an index. A zero size means the default.
type Options struct {
	// MemoryBytes bounds memtables, filters and buffers. The memtables for the newest two segments,
	// at 16 bytes an id, may exceed the bound. Default 1.5 GiB.
	MemoryBytes int64
	// BlockBytes is the unit of reading and checksumming: a power of two from
	// 256 to the default, 4096. Smaller blocks forgo direct I/O, and are for tests.
	BlockBytes int
	// StepBytes is how much one call of Work writes. Default 256 KiB.
	StepBytes int
	// OpenFilterBytes is the most that Open loads of the filters that new ids need, the most useful first. Work loads the
	// rest, so that a restart takes no longer with more memory. Default 2 GiB.
	OpenFilterBytes int64
	// SplitIDs is the number of often checked ids from which runs are split into partitions. By
	// default it follows from the memory. A test lowers it to reach partitions with few ids.
	SplitIDs int64
	// Secret should be random. It seeds the hash of ids, so that a client cannot slow the index
	// down with ids that are chosen to collide. An index that already has runs keeps the seed of
	// those runs.
	Secret uint64
	// Repairs, if set, is told of each block that is repaired and each run that is dropped.
	Repairs *repair.Recorder
	// ParallelReadIDs is the size of run from which the reads of one Find are concurrent. Default 512.
	ParallelReadIDs uint64
	// Scheduler runs those concurrent reads. Nil means goroutines.
	Scheduler work.Scheduler
}

func (o Options) withDefaults() (Options, error) {
	o.MemoryBytes = cmp.Or(o.MemoryBytes, 1536<<20)
	o.BlockBytes = cmp.Or(o.BlockBytes, vfs.BlockSize)
	o.StepBytes = cmp.Or(o.StepBytes, 256<<10)
	o.OpenFilterBytes = cmp.Or(o.OpenFilterBytes, 2<<30)
	o.SplitIDs = cmp.Or(o.SplitIDs, budget(o.MemoryBytes).splitIDs(o.BlockBytes))
	o.ParallelReadIDs = cmp.Or(o.ParallelReadIDs, 512)
	if o.MemoryBytes < 0 || o.StepBytes < 0 {
		return o, errors.New("id index: sizes must not be negative")
	}
	if o.BlockBytes < 256 || o.BlockBytes > vfs.BlockSize || bits.OnesCount(uint(o.BlockBytes)) != 1 {
		return o, fmt.Errorf("id index: block size %d: use a power of two from 256 to %d", o.BlockBytes, vfs.BlockSize)
	}
	o.StepBytes = max(o.StepBytes/o.BlockBytes, 1) * o.BlockBytes
	return o, nil
}

// Open opens the index in the directory "index". The key identifies the log. Open deletes files
// that are corrupt or were written under another key.
func Open(fs vfs.FS, key [16]byte, options Options) (*Index, error) {
	options, err := options.withDefaults()
	if err != nil {
		return nil, err
	}
	x := &Index{
		splitIDs:        options.SplitIDs,
		parallelReadIDs: options.ParallelReadIDs,
		scheduler:       options.Scheduler,
		disk: disk{
			fs:         fs,
			owner:      xxh3.Hash(key[:]),
			blockBytes: options.BlockBytes,
			stepBytes:  options.StepBytes,
			repairs:    options.Repairs,
		},
		budget:           budget(options.MemoryBytes),
		memtableCapacity: minMemtableIDs,
		scratch:          newKeyPool(),
	}
	x.disk.hasher.setSeed(options.Secret)
	if err := x.recover(options.OpenFilterBytes); err != nil {
		return nil, errors.Join(fmt.Errorf("open id index: %w", err), x.Close())
	}
	x.changed.Store(x.runs.count+len(x.runs.retired) > 0)
	return x, nil
}

// recover finds the runs, and loads up to about filterBytes of the filters that new ids need. A crash during a
// compaction leaves either a temporary file, which is deleted, or inputs that lie within the
// output, which are retired.
func (x *Index) recover(filterBytes int64) error {
	if err := x.disk.fs.MkdirAll(directory); err != nil {
		return err
	}
	names, err := x.disk.fs.List(directory)
	if err != nil {
		return err
	}
	runs, errs := make([]*run, len(names)), make([]error, len(names))
	x.scheduler.Parallel("opening of runs", readersFor(len(names)), len(names), func(_, i int) { runs[i], errs[i] = x.disk.openRun(names[i]) })
	for i, name := range names {
		if errs[i] == nil {
			errs[i] = x.adopt(runs[i])
		}
		if errors.Is(errs[i], ErrDamaged) {
			if path.Ext(name) == runSuffix { // not a temporary file
				x.disk.repairs.Record(directory+"/"+name, dropRemedy)
			}
			errs[i] = x.disk.fs.Remove(directory + "/" + name)
		}
	}
	x.prune()
	err = cmp.Or(errs...)
	// Work loads the next filters while the cluster elects a primary.
	cache := &x.background.filters
	cache.cold = true
	x.chooseFilters()
	for err == nil && cache.loadedBytes < filterBytes && cache.unloadedSaving() > max(tolerableReads, cache.reads) {
		_, err = x.balanceFilters()
	}
	return err
}

// readersFor returns how many concurrent readers a start uses for a read or two in each of so many runs.
func readersFor(runs int) int { return min(1+runs/8, maxReaders) }

// adopt puts a run into use. The first run decides the seed for hashing ids. A run
// with another seed was copied from another replica, and is treated as corrupt.
func (x *Index) adopt(r *run) error {
	if x.sequence.Load() > 0 && r.seed != x.disk.hasher.seed() {
		return cmp.Or(r.close(), ErrDamaged)
	}
	x.disk.hasher.setSeed(r.seed)
	x.runs.add(r)
	x.sequence.Store(max(x.sequence.Load(), r.sequence))
	return nil
}

// Close releases files and memory. It does not flush, so the positions that were only in memtables
// are not covered after the next Open.
func (x *Index) Close() error {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, sf := range x.background.sharedFilters {
		sf.free()
	}
	errs := []error{x.background.abandon()}
	for _, t := range x.allMemtables() {
		t.free()
	}
	for _, r := range slices.AppendSeq(x.runs.retired, x.runs.all()) {
		errs = append(errs, r.close())
	}
	x.memtables, x.spare = nil, nil
	x.runs = runSet{}
	return errors.Join(errs...)
}

// Delete durably deletes all the files of an index that is not open.
func Delete(disk vfs.FS) error {
	names, err := disk.List(directory)
	if err != nil {
		return unlessGone(err)
	}
	for _, name := range names {
		if err := disk.Remove(directory + "/" + name); err != nil {
			return err
		}
	}
	return disk.SyncDir(directory)
}
