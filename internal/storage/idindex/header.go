package idindex

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
)

// openRun opens a file and reads its header. It returns ErrDamaged if the name is not valid, if both
// copies of the header are corrupt, or if the file has the wrong size.
func (d *disk) openRun(name string) (*run, error) {
	var s span
	var p partition
	var sequence uint64
	_, err := fmt.Sscanf(name, nameFormat, &s.first, &s.end, &p, &sequence)
	r := d.newRun(s, p, sequence)
	wellFormed := err == nil && r.name() == name && s.first < s.end
	if !wellFormed || p > unpartitioned {
		return nil, ErrDamaged
	}
	if r.file, err = d.fs.Open(r.path(), d.mode()); err != nil {
		return nil, err
	}
	if err := r.readHeader(); err != nil {
		return nil, errors.Join(err, r.close())
	}
	r.setCheckWords()
	return r, nil
}

func (r *run) readHeader() error {
	size, err := r.file.Size()
	if err != nil {
		return err
	}
	blocks, header := size/int64(r.blockBytes), buffer(r.blockBytes)
	if blocks < 2 {
		return ErrDamaged
	}
	for _, number := range []int64{0, blocks - 1} {
		if err := r.readUnchecked(header, number); err != nil {
			return err
		}
		if r.checksumOK(header, number) && r.decodeHeader(header) == nil && r.blocks() == blocks {
			return nil
		}
	}
	return ErrDamaged
}

// fields lists what the header stores for a section, in order.
func (s *section) fields() []*int64 {
	return []*int64{&s.ids, &s.homes, &s.pages, &s.filterBlocks, &s.filterCount}
}

// headerPeriods returns how many periods of a timeline fit in the header, after its other fields.
func headerPeriods(blockBytes int) int { return (blockBytes - 134) / 24 }

// encodeHeader fills a block with the run's header, but does not set the block's checksum.
func (r *run) encodeHeader(block []byte) {
	clear(block)
	b := binary.LittleEndian.AppendUint64(block[:0], r.seed)
	b = binary.LittleEndian.AppendUint64(b, r.writtenEnd)
	b = binary.LittleEndian.AppendUint64(b, r.ownEnd)
	b = binary.LittleEndian.AppendUint64(b, uint64(r.parity))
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
	binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, r.thinnedEnd), r.cleanEnd)
}

func (r *run) decodeHeader(block []byte) error {
	in := wire.NewReader(block)
	r.seed = in.Uint64()
	r.writtenEnd, r.ownEnd = in.Uint64(), in.Uint64()
	in.Require(r.span.end <= r.writtenEnd)
	r.parity = parityLayout(in.Uint64())
	in.Require(r.parity.valid())
	for c := range r.sections {
		s := &r.sections[c]
		for _, field := range s.fields() {
			value := in.Uint64()
			in.Require(value <= r.partition.maxSpan())
			*field = int64(value)
		}
		in.Require(s.homes <= s.pages && s.filterCount <= maxFilters)
		in.Require(s.filterCount == 0 || s.filterBlocks > 0)
		in.Require(s.ids <= s.pages*int64(r.codec().capacity))
	}
	r.times = make(timeline, in.Count(24))
	for i := range r.times {
		from, to := timeBucket(in.Uint64()), timeBucket(in.Uint64())
		r.times[i] = period{from, to, in.Uint64(), to.end()}
		in.Require(r.times[i].from <= r.times[i].to && (i == 0 || r.times[i-1].to < r.times[i].from))
	}
	r.thinnedEnd, r.cleanEnd = in.Uint64(), in.Uint64() // earlier releases left zeros here
	return in.Err()
}
