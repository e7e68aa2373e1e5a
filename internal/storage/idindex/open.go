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
)

// Options are an index's sizes. Zero means the default.
type Options struct {
	// MemoryBytes bounds tables, filters and buffers. The ids of the newest two
	// segments, at 16 bytes each, may be held whatever it says. Default 1.5 GiB.
	MemoryBytes int64
	// BlockBytes is the unit of reading and checksumming: a power of two from
	// 256 to the default, 4096. Smaller blocks forgo direct I/O, and are for tests.
	BlockBytes int
	// StepBytes is how much one call of Work writes. Default 256 KiB.
	StepBytes int
	// Secret should be random. It keys the hashing, so that a client cannot slow the
	// index down with ids chosen to collide. An index that has runs keeps theirs.
	Secret uint64
	// Repairs, if set, is told of each block that is mended and each run that is dropped.
	Repairs *repair.Recorder
}

func (o Options) withDefaults() (Options, error) {
	o.MemoryBytes = cmp.Or(o.MemoryBytes, 1536<<20)
	o.BlockBytes = cmp.Or(o.BlockBytes, vfs.BlockSize)
	o.StepBytes = cmp.Or(o.StepBytes, 256<<10)
	if o.MemoryBytes < 0 || o.StepBytes < 0 {
		return o, errors.New("id index: sizes must not be negative")
	}
	if o.BlockBytes < 256 || o.BlockBytes > vfs.BlockSize || bits.OnesCount(uint(o.BlockBytes)) != 1 {
		return o, fmt.Errorf("id index: block size %d: use a power of two from 256 to %d", o.BlockBytes, vfs.BlockSize)
	}
	o.StepBytes = max(o.StepBytes/o.BlockBytes, 1) * o.BlockBytes
	return o, nil
}

// Open opens the index in the directory "index". The key names the log; files
// that were written under another key, or are damaged, are deleted.
func Open(fs vfs.FS, key [16]byte, options Options) (*Index, error) {
	options, err := options.withDefaults()
	if err != nil {
		return nil, err
	}
	x := &Index{
		disk:     disk{fs: fs, owner: xxh3.Hash(key[:]), seed: options.Secret, blockBytes: options.BlockBytes, stepBytes: options.StepBytes, repairs: options.Repairs},
		budget:   budget(options.MemoryBytes),
		gatedIDs: budget(options.MemoryBytes).gatedIDs(),
		capacity: minTableIDs,
		scratch:  newScratchpad(),
	}
	if err := x.recover(); err != nil {
		return nil, errors.Join(fmt.Errorf("open id index: %w", err), x.Close())
	}
	x.changed.Store(len(x.runs)+len(x.retired) > 0)
	return x, nil
}

// recover finds the runs and loads their filters. A crash during a merge leaves
// either a temporary file, or inputs that lie within the output; both are dropped.
func (x *Index) recover() error {
	if err := x.disk.fs.MkdirAll(directory); err != nil {
		return err
	}
	names, err := x.disk.fs.List(directory)
	if err != nil {
		return err
	}
	var gates []*run
	for i := 0; i < len(names) && err == nil; i++ {
		var r *run
		if r, err = x.disk.openRun(names[i]); err == nil && r.suffix == gateSuffix {
			gates = append(gates, r)
		} else if err == nil {
			err = x.adopt(r)
		}
		if errors.Is(err, ErrDamaged) {
			if suffix := path.Ext(names[i]); suffix == runSuffix || suffix == gateSuffix { // not a temporary file
				x.disk.repairs.Record(directory+"/"+names[i], dropRemedy)
			}
			err = x.disk.fs.Remove(directory + "/" + names[i])
		}
	}
	err = errors.Join(err, x.loadGates(gates))
	x.prune()
	for more := true; more && err == nil; {
		more, err = x.balanceFilters(openStepFactor * x.disk.stepBytes)
	}
	// Only gates let runs become so many, and now there is too little memory for those.
	x.chores.hurried = !x.roomy() && weigh(x.runs) > 2*crowdedBurden
	return err
}

// adopt takes a run into use. The first settles how ids are hashed, and any that
// disagrees, having been copied in from another replica, counts as damaged.
func (x *Index) adopt(r *run) error {
	if len(x.runs) > 0 && r.seed != x.disk.seed {
		return cmp.Or(r.close(), ErrDamaged)
	}
	x.disk.seed = r.seed
	x.runs = append(x.runs, r)
	x.sequence.Store(max(x.sequence.Load(), r.sequence))
	return nil
}

// openStepFactor lengthens the reads at start-up, when there is no log to disturb.
const openStepFactor = 32

// Close releases files and memory. It writes nothing out: whatever was only in
// memory is found uncovered after the next Open.
func (x *Index) Close() error {
	errs := []error{x.chores.abandon()}
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, t := range x.allTables() {
		t.free()
	}
	for _, r := range slices.Concat(x.runs, x.retired) {
		errs = append(errs, r.close())
	}
	for _, g := range x.gates {
		x.freeGate(g)
	}
	x.tables, x.spare, x.runs, x.retired, x.gates, x.recent = nil, nil, nil, nil, nil, nil
	return errors.Join(errs...)
}
