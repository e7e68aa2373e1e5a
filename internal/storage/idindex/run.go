package idindex

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sort"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/storage/repair"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/wire"
)

const (
	directory     = "index"
	nameFormat    = "%016x-%016x-%x%s" // first, end, sequence, suffix
	runSuffix     = ".run"
	gateSuffix    = ".gate"
	formatVersion = 3
	checksumBytes = 4
	entryBytes    = 10        // 48 bits of hash, 32 of offset from the run's first position
	maxRunSpan    = 1<<32 - 1 // so that offsets fit
)

// disk is where runs live, and what all of them have in common.
type disk struct {
	fs                    vfs.FS
	owner                 uint64 // stands for the log
	seed                  uint64 // of the ids' hashes
	blockBytes, stepBytes int
	repairs               *repair.Recorder
}

func (d *disk) mode() vfs.Mode {
	if d.blockBytes == vfs.BlockSize {
		return vfs.Direct
	}
	return vfs.Cached
}

// A run is an immutable file that indexes a span of positions. It is made of blocks:
//
//	scattered pages | timed pages | scattered filters | timed filters | parity | trailer
//
// Every block ends in a CRC that also depends on the index's key, the format
// version, the file's name and the block's number, so a block that is sound but in
// the wrong place fails like a rotten one. Nothing is believed without that check.
//
// A section's entries are in order of hash, and each is on the page that its hash
// gives (its home) or, if that was full, as soon after as there was room. So a
// look-up is one read, and needs no directory of pages, which at 15 billion ids
// would take a fifth of the default memory.
type run struct {
	span       span
	sequence   uint64
	suffix     string // a gate is saved in the same form
	seed       uint64
	sections   [classes]section
	times      timeline
	blockBytes int
	groups     int64 // of blocks, each with one of parity
	salt       uint32
	file       vfs.File
	repairs    *repair.Recorder
	readers    sync.WaitGroup // joined under Index.mu, while the run is in use

	neighbourhood        // guarded by Index.mu
	demand        demand // Work's own
}

// A section is the part of a run that holds one class of ids.
type section struct {
	ids          int64
	homes        int64 // pages that hashes are spread over
	pages        int64 // homes, and any that the last of them spilled into
	filterBlocks int64 // in each filter
	filterCount  int64
	filters      [maxFilters]filter // guarded by Index.mu; changed only by Work
}

func (d *disk) newRun(s span, sequence uint64, suffix string) *run {
	r := &run{span: s, sequence: sequence, suffix: suffix, seed: d.seed, blockBytes: d.blockBytes, repairs: d.repairs}
	// Filters are in the machine's byte order, so the other order counts as another version.
	version := binary.NativeEndian.Uint16([]byte{formatVersion, 0})
	r.salt = uint32(xxh3.HashStringSeed(r.name(), d.owner+uint64(version)))
	return r
}

func (r *run) name() string {
	return fmt.Sprintf(nameFormat, r.span.first, r.span.end, r.sequence, r.suffix)
}

func (r *run) path() string { return directory + "/" + r.name() }

func (r *run) firstPage(c class) (block int64) {
	for earlier := range c {
		block += r.sections[earlier].pages
	}
	return block
}

func (r *run) firstFilterBlock(c class) int64 {
	block := r.firstPage(classes)
	for earlier := range c {
		block += r.sections[earlier].filterBlocks * r.sections[earlier].filterCount
	}
	return block
}

func (r *run) blocks() int64 { return r.firstFilterBlock(classes) + r.groups + 1 }

// openRun reads a run's trailer. A file that is not a sound run gives ErrDamaged.
func (d *disk) openRun(name string) (*run, error) {
	var s span
	var sequence uint64
	var suffix string
	_, err := fmt.Sscanf(name, nameFormat, &s.first, &s.end, &sequence, &suffix)
	r := d.newRun(s, sequence, suffix)
	if err != nil || r.name() != name || s.first >= s.end || suffix != gateSuffix && (suffix != runSuffix || s.size() > maxRunSpan) {
		return nil, ErrDamaged
	}
	if r.file, err = d.fs.Open(r.path(), d.mode()); err != nil {
		return nil, err
	}
	if err := r.readTrailer(); err != nil {
		return nil, errors.Join(err, r.close())
	}
	return r, nil
}

func (r *run) readTrailer() error {
	size, err := r.file.Size()
	if err != nil {
		return err
	}
	blocks, trailer := size/int64(r.blockBytes), buffer(r.blockBytes)
	if blocks == 0 {
		return ErrDamaged
	}
	if err := r.read(trailer, blocks-1); err != nil {
		return err
	}
	if r.decodeTrailer(trailer) != nil || r.blocks() > blocks {
		return ErrDamaged
	}
	r.groups = blocks - r.blocks()
	return nil
}

func (s *section) fields() []*int64 {
	return []*int64{&s.ids, &s.homes, &s.pages, &s.filterBlocks, &s.filterCount}
}

// trailerPeriods is how long a timeline has room beside the sections' fields.
func trailerPeriods(blockBytes int) int { return (blockBytes - 96) / 24 }

func (r *run) appendTrailer(b []byte) []byte {
	b = binary.LittleEndian.AppendUint64(b, r.seed)
	for c := range r.sections {
		for _, field := range r.sections[c].fields() {
			b = binary.LittleEndian.AppendUint64(b, uint64(*field))
		}
	}
	b = binary.AppendUvarint(b, uint64(len(r.times)))
	for _, p := range r.times {
		for _, field := range []uint64{uint64(p.from), uint64(p.to), p.ids} {
			b = binary.LittleEndian.AppendUint64(b, field)
		}
	}
	return b
}

func (r *run) decodeTrailer(b []byte) error {
	in := wire.NewReader(b)
	r.seed = in.Uint64()
	for c := range r.sections {
		s := &r.sections[c]
		for _, field := range s.fields() {
			value := in.Uint64()
			in.Require(value <= maxRunSpan)
			*field = int64(value)
		}
		in.Require(s.homes <= s.pages && s.filterCount <= maxFilters)
		in.Require(s.filterCount == 0 || s.filterBlocks > 0)
		in.Require(s.ids <= s.pages*int64(pageEntries(r.blockBytes)) || r.suffix == gateSuffix)
	}
	// A file that is cut short ends in some other sound block, which may be all but zeros.
	in.Require(uint64(r.sections[scattered].ids+r.sections[timed].ids) == r.span.size() || r.suffix == gateSuffix)
	r.times = make(timeline, in.Count(24))
	for i := range r.times {
		r.times[i] = period{tick(in.Uint64()), tick(in.Uint64()), in.Uint64()}
		in.Require(r.times[i].from <= r.times[i].to && (i == 0 || r.times[i-1].to < r.times[i].from))
	}
	return in.Err()
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (r *run) checksum(block []byte, number int64) uint32 {
	return crc32.Update(r.salt+uint32(number), castagnoli, block[:len(block)-checksumBytes])
}

func (r *run) stamp(block []byte, number int64) {
	binary.LittleEndian.PutUint32(block[len(block)-checksumBytes:], r.checksum(block, number))
}

func (r *run) sound(block []byte, number int64) bool {
	return binary.LittleEndian.Uint32(block[len(block)-checksumBytes:]) == r.checksum(block, number)
}

func (r *run) rotten(number int64) error {
	return fmt.Errorf("%w: block %d of %s fails its checksum", ErrDamaged, number, r.path())
}

// read fills p with whole blocks, starting at the given one, and verifies or mends them.
func (r *run) read(p []byte, number int64) error {
	err := r.readUnchecked(p, number)
	for ; len(p) > 0 && err == nil; p, number = p[r.blockBytes:], number+1 {
		if block := p[:r.blockBytes]; !r.sound(block, number) {
			err = r.mend(block, number)
		}
	}
	return err
}

func (r *run) readUnchecked(p []byte, number int64) error {
	switch n, err := r.file.ReadAt(p, number*int64(r.blockBytes)); {
	case n == len(p):
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: %s is cut short", ErrDamaged, r.path())
	default:
		return fmt.Errorf("read %s: %w", r.path(), err)
	}
}

// find appends the positions of a key's entries. It reads into the given page.
func (r *run) find(k key, p page, positions []uint64) ([]uint64, error) {
	s, hash := &r.sections[k.class()], k.hash()
	for number := k.among(s.homes); number < s.pages; number++ {
		if err := r.read(p, r.firstPage(k.class())+number); err != nil {
			return positions, err
		}
		count := p.count()
		for i := sort.Search(count, func(i int) bool { return p.hash(i) >= hash }); i < count; i++ {
			if p.hash(i) > hash {
				return positions, nil
			}
			positions = append(positions, r.span.first+p.offset(i))
		}
		if count < pageEntries(len(p)) {
			break // nothing spilled from here
		}
	}
	return positions, nil
}

// close waits out the reads that began while the run was in use, and frees it.
func (r *run) close() error {
	r.readers.Wait()
	for c := range r.sections {
		for i := range maxFilters {
			r.sections[c].filters[i].free()
		}
	}
	return r.file.Close()
}

// A page is a block of entries: a 16-bit count, then the entries in order of hash.
type page []byte

func pageEntries(blockBytes int) int { return (blockBytes - 2 - checksumBytes) / entryBytes }

// homesFor leaves pages 94% full on average, so that few entries spill.
func homesFor(ids int64, blockBytes int) int64 {
	return ceilDivide(ids*100, int64(pageEntries(blockBytes))*94)
}

func (p page) count() int         { return min(int(binary.LittleEndian.Uint16(p)), pageEntries(len(p))) }
func (p page) setCount(count int) { binary.LittleEndian.PutUint16(p, uint16(count)) }
func (p page) hash(i int) key     { return key(binary.LittleEndian.Uint64(p[2+i*entryBytes:]) << 16) }

func (p page) offset(i int) uint64 {
	return uint64(binary.LittleEndian.Uint32(p[2+i*entryBytes+6:]))
}

func (p page) set(i int, hash key, offset uint64) {
	binary.LittleEndian.PutUint64(p[2+i*entryBytes:], uint64(hash>>16))
	binary.LittleEndian.PutUint32(p[2+i*entryBytes+6:], uint32(offset))
}
