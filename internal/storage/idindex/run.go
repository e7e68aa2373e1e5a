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
	directory          = "index"
	nameFormat         = "%016x-%016x-%x%s" // first, end, sequence, suffix
	runSuffix          = ".run"
	sharedFilterSuffix = ".gate" // the file of a sharedFilter
	formatVersion      = 3
	checksumBytes      = 4
	entryBytes         = 10        // 48 bits of hash, 32 of offset from the run's first position
	maxRunSpan         = 1<<32 - 1 // the most positions in a run, so that offsets fit in 32 bits
)

// disk holds the file system, and the parameters that all of an index's runs share.
type disk struct {
	fs         vfs.FS
	owner      uint64 // a hash of the key that names the log; it salts the checksums
	seed       uint64 // the seed for hashing ids
	blockBytes int    // see Options.BlockBytes
	stepBytes  int    // see Options.StepBytes
	repairs    *repair.Recorder
}

func (d *disk) mode() vfs.Mode {
	if d.blockBytes == vfs.BlockSize {
		return vfs.Direct
	}
	return vfs.Cached
}

// A run is a sorted run, or SST file: an immutable file that indexes one span of positions. It is a
// sequence of blocks:
//
//	random pages | time-ordered pages | random filters | time-ordered filters | parity | trailer
//
// Every block ends in a CRC, which is verified on every read. The CRC also depends on the index's
// key, the format version, the file's name and the block's number. So a misdirected write is
// detected like any other corruption.
//
// A section's entries are sorted by hash. Each entry is on its home page, which is computed from
// the hash, or on the next page that had room. So a lookup is normally one read, and needs no index
// of pages. At 15 billion ids such an index would take a fifth of the default memory.
type run struct {
	span       span
	sequence   uint64 // the file's number
	suffix     string // runSuffix, or sharedFilterSuffix for a saved shared filter
	seed       uint64 // the seed with which the ids were hashed
	sections   [classes]section
	times      timeline // the times of the time-ordered ids
	blockBytes int
	groups     int64  // parity groups, each of which has one parity block
	salt       uint32 // seeds the blocks' checksums
	file       vfs.File
	repairs    *repair.Recorder
	// readers counts the reads in progress, which close waits for. A reader may join only while it
	// holds Index.mu and the run is in Index.runs.
	readers sync.WaitGroup

	runLinks                // guarded by Index.mu
	lookupShare lookupShare // used only by Work
}

// A section is the part of a run that holds one class of ids.
type section struct {
	ids          int64
	homes        int64              // home pages, over which the hashes are spread
	pages        int64              // the home pages, and any overflow pages after them
	filterBlocks int64              // blocks in each filter
	filterCount  int64              // filters in the file, whether or not they are in memory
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

// firstPage returns the block at which a class's pages start. For classes, it returns the block
// after all pages.
func (r *run) firstPage(c class) (block int64) {
	for earlier := range c {
		block += r.sections[earlier].pages
	}
	return block
}

// firstFilterBlock returns the block at which a class's filters start. For classes, it returns the
// first parity block.
func (r *run) firstFilterBlock(c class) int64 {
	block := r.firstPage(classes)
	for earlier := range c {
		block += r.sections[earlier].filterBlocks * r.sections[earlier].filterCount
	}
	return block
}

// blocks returns the size of the file in blocks.
func (r *run) blocks() int64 { return r.firstFilterBlock(classes) + r.groups + 1 }

// openRun opens a file and reads its trailer. It returns ErrDamaged if the name or the trailer is
// not valid.
func (d *disk) openRun(name string) (*run, error) {
	var s span
	var sequence uint64
	var suffix string
	_, err := fmt.Sscanf(name, nameFormat, &s.first, &s.end, &sequence, &suffix)
	r := d.newRun(s, sequence, suffix)
	wellFormed := err == nil && r.name() == name && s.first < s.end
	knownKind := suffix == sharedFilterSuffix || suffix == runSuffix && s.size() <= maxRunSpan
	if !wellFormed || !knownKind {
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
	blocks := size / int64(r.blockBytes)
	trailer := buffer(r.blockBytes)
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

// fields lists what the trailer stores for a section, in order.
func (s *section) fields() []*int64 {
	return []*int64{&s.ids, &s.homes, &s.pages, &s.filterBlocks, &s.filterCount}
}

// trailerPeriods returns how many periods of a timeline fit in the trailer, after the seed and the
// sections' fields.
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
		in.Require(s.ids <= s.pages*int64(pageEntries(r.blockBytes)) || r.suffix == sharedFilterSuffix)
	}
	// A truncated file ends in some other block with a valid checksum. If that block is mostly
	// zeros, it would otherwise pass for the trailer of an empty run.
	in.Require(uint64(r.sections[random].ids+r.sections[timeOrdered].ids) == r.span.size() || r.suffix == sharedFilterSuffix)
	r.times = make(timeline, in.Count(24))
	for i := range r.times {
		r.times[i] = period{timeBucket(in.Uint64()), timeBucket(in.Uint64()), in.Uint64()}
		in.Require(r.times[i].from <= r.times[i].to && (i == 0 || r.times[i-1].to < r.times[i].from))
	}
	return in.Err()
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (r *run) checksum(block []byte, number int64) uint32 {
	return crc32.Update(r.salt+uint32(number), castagnoli, block[:len(block)-checksumBytes])
}

func (r *run) setChecksum(block []byte, number int64) {
	binary.LittleEndian.PutUint32(block[len(block)-checksumBytes:], r.checksum(block, number))
}

func (r *run) checksumOK(block []byte, number int64) bool {
	return binary.LittleEndian.Uint32(block[len(block)-checksumBytes:]) == r.checksum(block, number)
}

func (r *run) checksumError(number int64) error {
	return fmt.Errorf("%w: block %d of %s fails its checksum", ErrDamaged, number, r.path())
}

// read fills p with whole blocks, starting at the given block. It verifies each block, and repairs
// a corrupt one from parity if it can.
func (r *run) read(p []byte, number int64) error {
	err := r.readUnchecked(p, number)
	for ; len(p) > 0 && err == nil; p, number = p[r.blockBytes:], number+1 {
		if block := p[:r.blockBytes]; !r.checksumOK(block, number) {
			err = r.repairBlock(block, number)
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

// find appends the position of each entry with the key's hash. It uses p as its read buffer.
func (r *run) find(k key, p page, positions []uint64) ([]uint64, error) {
	s, hash := &r.sections[k.class()], k.hash()
	for number := k.bucket(s.homes); number < s.pages; number++ {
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
			break // the page is not full, so nothing overflowed to the next
		}
	}
	return positions, nil
}

// close waits for the reads in progress, frees the run's filters and closes its file.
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

// homesFor returns the number of home pages for so many ids. Pages are 94% full on average, so that
// few entries overflow.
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
