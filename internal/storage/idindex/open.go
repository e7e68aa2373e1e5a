package idindex

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"path"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/storage/repair"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/work"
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
	// Secret should be random. It seeds the hash of ids, so that a client cannot slow the index
	// down with ids that are chosen to collide. An index that already has runs keeps the seed of
	// those runs.
	Secret uint64
	// Repairs, if set, is told of each block that is repaired and each run that is dropped.
	Repairs *repair.Recorder
	// ParallelReadIDs is the size of run from which the reads of one Find are concurrent. Default 16,384.
	ParallelReadIDs uint64
	// Scheduler runs those concurrent reads. Nil means goroutines.
	Scheduler work.Scheduler
}

func (o Options) withDefaults() (Options, error) {
	o.MemoryBytes = cmp.Or(o.MemoryBytes, 1536<<20)
	o.BlockBytes = cmp.Or(o.BlockBytes, vfs.BlockSize)
	o.StepBytes = cmp.Or(o.StepBytes, 256<<10)
	o.ParallelReadIDs = cmp.Or(o.ParallelReadIDs, 1<<14)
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
		parallelReadIDs: options.ParallelReadIDs,
		scheduler:       options.Scheduler,
		disk: disk{
			fs:         fs,
			owner:      xxh3.Hash(key[:]),
			seed:       options.Secret,
			blockBytes: options.BlockBytes,
			stepBytes:  options.StepBytes,
			repairs:    options.Repairs,
		},
		budget:           budget(options.MemoryBytes),
		maxSharedIDs:     budget(options.MemoryBytes).maxSharedIDs(),
		memtableCapacity: minMemtableIDs,
		scratch:          newKeyPool(),
	}
	if err := x.recover(); err != nil {
		return nil, errors.Join(fmt.Errorf("open id index: %w", err), x.Close())
	}
	x.changed.Store(len(x.runs)+len(x.retired) > 0)
	return x, nil
}

// recover finds the runs and the shared filters, and loads the filters that fit in memory. A crash
// during a compaction leaves either a temporary file, which is deleted, or inputs that lie within
// the output, which are retired.
func (x *Index) recover() error {
	if err := x.disk.fs.MkdirAll(directory); err != nil {
		return err
	}
	names, err := x.disk.fs.List(directory)
	if err != nil {
		return err
	}
	var sharedFilters []*run
	for i := 0; i < len(names) && err == nil; i++ {
		var r *run
		r, err = x.disk.openRun(names[i])
		if err == nil && r.suffix == sharedFilterSuffix {
			sharedFilters = append(sharedFilters, r)
		} else if err == nil {
			err = x.adopt(r)
		}
		if errors.Is(err, ErrDamaged) {
			if suffix := path.Ext(names[i]); suffix == runSuffix || suffix == sharedFilterSuffix { // not a temporary file
				x.disk.repairs.Record(directory+"/"+names[i], dropRemedy)
			}
			err = x.disk.fs.Remove(directory + "/" + names[i])
		}
	}
	err = errors.Join(err, x.loadSharedFilters(sharedFilters))
	x.prune()
	for more := true; more && err == nil; {
		more, err = x.balanceFilters(openStepFactor * x.disk.stepBytes)
	}
	// So many runs can build up only under shared filters. If those no longer fit in memory,
	// compaction must catch up at once.
	x.background.unpaced = !x.sharedFiltersFit() && updateReadAmp(x.runs) > 2*urgentReadAmp
	return err
}

// adopt puts a run that Open found into use. The first run decides the seed for hashing ids. A run
// with another seed was copied from another replica, and is treated as corrupt.
func (x *Index) adopt(r *run) error {
	if len(x.runs) > 0 && r.seed != x.disk.seed {
		return cmp.Or(r.close(), ErrDamaged)
	}
	x.disk.seed = r.seed
	x.runs = append(x.runs, r)
	x.sequence.Store(max(x.sequence.Load(), r.sequence))
	return nil
}

// openStepFactor multiplies the size of reads during Open, when there are no log writes to delay.
const openStepFactor = 32

// Close releases files and memory. It does not flush, so the positions that were only in memtables
// are not covered after the next Open.
func (x *Index) Close() error {
	errs := []error{x.background.abandon()}
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, t := range x.allMemtables() {
		t.free()
	}
	for _, r := range slices.Concat(x.runs, x.retired) {
		errs = append(errs, r.close())
	}
	for _, sf := range x.sharedFilters {
		x.freeSharedFilter(sf)
	}
	x.memtables, x.spare = nil, nil
	x.runs, x.retired = nil, nil
	x.sharedFilters, x.recentBuilders = nil, nil
	return errors.Join(errs...)
}
