// Package lsmindex is package idindex's API on Pebble, built so that the two can
// be measured side by side. To run a replica on it, change package storage's
// import of idindex to this package, under the same name.
//
// It is given every advantage that carries over. Time-ordered ids have a database
// of their own, whose files seldom overlap; keys are hashed down to 8 or 10 bytes;
// there is no write-ahead log and no compression; a batch is sorted, and looked up
// through one iterator for each of several goroutines; copied segments are
// ingested as whole tables.
//
// It needs a real directory, since Pebble starts goroutines and reads clocks that
// the simulator could not control, and it does not recover from rot.
package lsmindex

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	pebblefs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// The types and the error are idindex's.
type (
	Options = idindex.Options
	Stats   = idindex.Stats
)

// ErrDamaged is [idindex.ErrDamaged].
var ErrDamaged = idindex.ErrDamaged

const (
	positionBytes = 6
	coverageFile  = "index/coverage"
	shareIDs      = 128 // of a batch, for each goroutine
	maxShares     = 4
	sweepStep     = 20_000
	sweepPerID    = 3 // keys examined for each that expires, so a third of the keys are dead
)

type span struct{ First, End uint64 }

// An Index maps ids to candidate positions.
type Index struct {
	fs      vfs.FS
	dir     string
	seed    uint64
	options [2]*pebble.Options
	dbs     [2]*pebble.DB // scattered ids, time-ordered ids
	ingests atomic.Int64
	recent  recent

	mu                     sync.Mutex
	covered, open, durable []span
	sealed                 []span
	expired                uint64
	failure                error

	saving sync.Mutex
	due    atomic.Bool
	debt   atomic.Int64 // keys that the sweep should examine
	sweep  [2][]byte
}

func pebbleOptions(cache *pebble.Cache) *pebble.Options {
	comparer := *pebble.DefaultComparer
	comparer.Name = "ledgerlog.ids"
	comparer.Split = func(key []byte) int {
		if len(key) == 8+positionBytes || len(key) == 10+positionBytes {
			return len(key) - positionBytes
		}
		return len(key)
	}
	o := &pebble.Options{
		Cache: cache, Comparer: &comparer, DisableWAL: true, FormatMajorVersion: pebble.FormatNewest,
		MemTableSize: 64 << 20, MemTableStopWritesThreshold: 4,
		L0CompactionThreshold: 4, L0StopWritesThreshold: 1000, LBaseMaxBytes: 256 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 4 },
		MaxOpenFiles:               5000, Logger: quiet{pebble.DefaultLogger},
	}
	o.TargetFileSizes[0] = 8 << 20
	o.Experimental.ReadSamplingMultiplier = -1
	for i := range o.Levels {
		o.Levels[i].FilterPolicy = bloom.FilterPolicy(16)
		o.Levels[i].IndexBlockSize = 256 << 10
		o.Levels[i].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	o.EnsureDefaults()
	return o
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

// Open opens the index in the directory "index".
func Open(disk vfs.FS, key [16]byte, options Options) (*Index, error) {
	root, ok := disk.(fmt.Stringer)
	if !ok {
		return nil, errors.New("lsmindex needs a real directory")
	}
	x := &Index{fs: disk, dir: filepath.Join(root.String(), "index"), seed: xxh3.Hash(key[:])}
	if err := disk.MkdirAll("index"); err != nil {
		return nil, err
	}
	saved, err := vfs.ReadFile(disk, x.coverageName())
	if err == nil {
		err = json.Unmarshal(saved, &x.durable)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	x.covered = slices.Clone(x.durable)
	cache := pebble.NewCache(cmp.Or(options.MemoryBytes, 1536<<20)) // memtables are charged to it
	defer cache.Unref()
	for class := range x.dbs {
		x.options[class] = pebbleOptions(cache)
		name := fmt.Sprintf("%x-%d", x.seed, class)
		if x.dbs[class], err = pebble.Open(filepath.Join(x.dir, name), x.options[class]); err != nil {
			return nil, err
		}
	}
	return x, nil
}

func (x *Index) coverageName() string { return fmt.Sprintf("%s-%x", coverageFile, x.seed) }

// An item is an id's key prefix, and its index in a batch.
type item struct {
	high  uint64
	low   uint16
	index uint32
}

func (i item) appendPrefix(b []byte, class int) []byte {
	if b = binary.BigEndian.AppendUint64(b, i.high); class == 1 {
		b = binary.BigEndian.AppendUint16(b, i.low)
	}
	return b
}

func (i item) appendKey(b []byte, class int, first uint64) []byte {
	position := first + uint64(i.index)
	b = binary.BigEndian.AppendUint16(i.appendPrefix(b, class), uint16(position>>32))
	return binary.BigEndian.AppendUint32(b, uint32(position))
}

func positionOf(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) << 16 >> 16 }

func (x *Index) sorted(ids [][16]byte) (byClass [2][]item) {
	for i, id := range ids {
		hash := xxh3.HashSeed(id[:], x.seed)
		if id[6]>>4 == 7 && id[8]>>6 == 2 {
			byClass[1] = append(byClass[1], item{binary.BigEndian.Uint64(id[:])&^0xffff | hash>>48, uint16(hash), uint32(i)})
		} else {
			byClass[0] = append(byClass[0], item{hash, 0, uint32(i)})
		}
	}
	for _, items := range byClass {
		slices.SortFunc(items, func(a, b item) int {
			if a.high != b.high {
				return cmp.Compare(a.high, b.high)
			}
			return cmp.Or(cmp.Compare(a.low, b.low), cmp.Compare(a.index, b.index))
		})
	}
	return byClass
}

// Find calls visit with each position from first to last at which ids[i] may be.
func (x *Index) Find(first, last uint64, ids [][16]byte, visit func(i int, position uint64)) error {
	if !x.Covers(first, last) {
		return ErrDamaged
	}
	if x.recent.find(first, last, ids, visit) {
		return nil
	}
	shares := x.inShares(ids, (*share).search)
	for _, s := range shares {
		if s.err != nil {
			return s.err
		}
		for _, hit := range s.found {
			if first <= hit[1] && hit[1] <= last {
				visit(int(hit[0]), hit[1])
			}
		}
	}
	return nil
}

type share struct {
	class int
	items []item
	found [][2]uint64
	err   error
}

// inShares sorts a batch, and works on its parts side by side if it is large.
func (x *Index) inShares(ids [][16]byte, do func(*share, *pebble.DB)) (shares []*share) {
	for class, items := range x.sorted(ids) {
		for part := range slices.Chunk(items, max(shareIDs, len(items)/maxShares+1)) {
			shares = append(shares, &share{class: class, items: part})
		}
	}
	var others sync.WaitGroup
	for i, s := range shares {
		if len(ids) <= shareIDs || i == len(shares)-1 {
			do(s, x.dbs[s.class])
		} else {
			others.Go(func() { do(s, x.dbs[s.class]) })
		}
	}
	others.Wait()
	return shares
}

func (s *share) insert(db *pebble.DB, first uint64) {
	batch, key := db.NewBatch(), make([]byte, 0, 16)
	for _, item := range s.items {
		s.err = cmp.Or(s.err, batch.Set(item.appendKey(key, s.class, first), nil, nil))
	}
	s.err = errors.Join(s.err, batch.Commit(pebble.NoSync), batch.Close())
}

func (s *share) search(db *pebble.DB) {
	iterator, err := db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		s.err = err
		return
	}
	prefix := make([]byte, 0, 16)
	for _, item := range s.items {
		for ok := iterator.SeekPrefixGE(item.appendPrefix(prefix, s.class)); ok; ok = iterator.Next() {
			s.found = append(s.found, [2]uint64{uint64(item.index), positionOf(iterator.Key())})
		}
		s.err = cmp.Or(s.err, iterator.Error())
	}
	s.err = errors.Join(s.err, iterator.Close())
}

// Add indexes ids at consecutive positions from first.
func (x *Index) Add(first uint64, ids [][16]byte) {
	x.recent.add(first, ids)
	var err error
	for _, s := range x.inShares(ids, func(s *share, db *pebble.DB) { s.insert(db, first) }) {
		err = cmp.Or(err, s.err)
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.failure = cmp.Or(x.failure, err); err != nil {
		x.due.Store(true)
		return
	}
	added := span{first, first + uint64(len(ids))}
	x.covered, x.open = union(x.covered, added), union(x.open, added)
}

func union(spans []span, more ...span) []span {
	spans = append(spans, more...)
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.First, b.First) })
	kept := spans[:min(len(spans), 1)]
	for _, s := range spans[len(kept):] {
		if last := &kept[len(kept)-1]; s.First <= last.End {
			last.End = max(last.End, s.End)
		} else {
			kept = append(kept, s)
		}
	}
	return kept
}

// Seal marks the end of a segment.
func (x *Index) Seal() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.sealed, x.open = union(x.sealed, x.open...), nil
	x.due.Store(true)
}

// AddSegment durably indexes a whole segment.
func (x *Index) AddSegment(first uint64, ids [][16]byte) error {
	for class, items := range x.sorted(ids) {
		if len(items) > 0 {
			if err := x.ingest(class, first, items); err != nil {
				return err
			}
		}
	}
	return x.record(span{first, first + uint64(len(ids))})
}

func (x *Index) ingest(class int, first uint64, items []item) error {
	path := filepath.Join(x.dir, fmt.Sprintf("ingest-%d.sst", x.ingests.Add(1)))
	defer os.Remove(path)
	file, err := pebblefs.Default.Create(path, pebblefs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	options := x.options[class].MakeWriterOptions(0, x.dbs[class].TableFormat())
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	key := make([]byte, 0, 16)
	for _, item := range items {
		err = cmp.Or(err, writer.Set(item.appendKey(key, class, first), nil))
	}
	if err := errors.Join(err, writer.Close()); err != nil {
		return err
	}
	return x.dbs[class].Ingest(context.Background(), []string{path})
}

// record notes on disk that spans are durable, and that expired ones are not.
func (x *Index) record(spans ...span) error {
	x.saving.Lock()
	defer x.saving.Unlock()
	x.mu.Lock()
	x.covered, x.durable = union(x.covered, spans...), clip(union(x.durable, spans...), x.expired)
	saved, err := json.Marshal(x.durable)
	x.mu.Unlock()
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomic(x.fs, x.coverageName(), saved)
}

func clip(spans []span, before uint64) []span {
	spans = slices.DeleteFunc(spans, func(s span) bool { return s.End <= before })
	if len(spans) > 0 {
		spans[0].First = max(spans[0].First, before)
	}
	return spans
}

// Covers reports whether every position from first to last is indexed.
func (x *Index) Covers(first, last uint64) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return first > last || slices.ContainsFunc(x.covered, func(s span) bool { return s.First <= first && last < s.End })
}

// Expire gives up the positions before the given one.
func (x *Index) Expire(before uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if before > x.expired {
		if x.expired > 0 {
			x.debt.Add(int64(min(before-x.expired, math.MaxInt32)) * sweepPerID)
		}
		x.expired = before
	}
}

// Due reports whether Work should be called.
func (x *Index) Due() bool { return x.due.Load() || x.debt.Load() > 0 }

// Full is always false: Pebble holds writers back itself.
func (x *Index) Full() bool { return false }

// Work flushes what was sealed, or else sweeps some expired keys away.
func (x *Index) Work() error {
	x.mu.Lock()
	sealed, expired, failure := x.sealed, x.expired, x.failure
	x.sealed = nil
	x.due.Store(false)
	x.mu.Unlock()
	if failure != nil {
		return failure
	}
	if len(sealed) > 0 {
		if err := errors.Join(x.dbs[0].Flush(), x.dbs[1].Flush()); err != nil {
			return err
		}
		return x.record(sealed...)
	}
	x.mu.Lock()
	recorded := len(x.durable) == 0 || x.durable[0].First >= expired
	x.covered = clip(x.covered, expired)
	x.mu.Unlock()
	if !recorded {
		return x.record()
	}
	scattered, err := x.sweepSome(0, expired)
	timed, timedErr := x.sweepSome(1, expired)
	x.debt.Add(-max(scattered+timed, sweepStep))
	return errors.Join(err, timedErr)
}

// sweepSome deletes expired keys. Pebble has no compaction filter, so they must
// be found by reading. Time-ordered ones are at the front, and go as a range.
func (x *Index) sweepSome(class int, expired uint64) (examined int64, err error) {
	iterator, err := x.dbs[class].NewIter(&pebble.IterOptions{LowerBound: x.sweep[class]})
	if err != nil {
		return 0, err
	}
	batch := x.dbs[class].NewBatch()
	var from []byte // where the present stretch of expired keys began
	stretch, deleted := 0, 0
	for iterator.First(); ; iterator.Next() {
		more := iterator.Valid() && examined < sweepStep
		if examined++; more && positionOf(iterator.Key()) < expired {
			if stretch++; stretch == 1 {
				from = append(from[:0], iterator.Key()...)
			}
			if deleted++; class == 0 || stretch <= 64 {
				err = cmp.Or(err, batch.Delete(iterator.Key(), nil))
			}
			continue
		}
		if class == 1 && stretch > 64 && iterator.Valid() {
			err = cmp.Or(err, batch.DeleteRange(from, iterator.Key(), nil))
		}
		if stretch = 0; !more {
			break
		}
	}
	switch {
	case !iterator.Valid():
		x.sweep[class] = nil
	case class == 0 || deleted > sweepStep/2:
		x.sweep[class] = bytes.Clone(iterator.Key())
	}
	return examined, errors.Join(err, iterator.Close(), batch.Commit(pebble.NoSync), batch.Close())
}

// Scrub does nothing: Pebble verifies each block that it reads or compacts.
func (x *Index) Scrub(int64) (wrapped bool, err error) { return true, nil }

// Stats reports sorted levels as runs.
func (x *Index) Stats() (stats Stats) {
	for _, db := range x.dbs {
		metrics := db.Metrics()
		stats.Runs += metrics.ReadAmp()
		stats.DiskBytes += int64(metrics.DiskSpaceUsage())
	}
	return stats
}

// Close closes the databases.
func (x *Index) Close() error { return errors.Join(x.dbs[0].Close(), x.dbs[1].Close()) }
