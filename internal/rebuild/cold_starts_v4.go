package rebuild

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// A cold start from images of every machine begins no era, and retention may then leave nothing to compare with a
// disk that returns from the lost branch. But times never fall along a log. The entry that opened the cold start
// is later than every lost entry, and yet has no higher an index. So each replica remembers those entries.

// maxColdStarts bounds a list of [ColdStarts]. It is enough for a cold start a day for 22 years.
const maxColdStarts = 8192

// A coldStart is the index and the time of a committed entry that opened a cold start.
type coldStart struct {
	Index    vsr.Index
	Time     int64  // in Unix nanoseconds
	Checksum uint32 // of the log's id and the other fields, from the entry's execution to the comparison
}

func newColdStart(log vsr.LogID, index vsr.Index, time int64) coldStart {
	b := binary.LittleEndian.AppendUint64(log[:], uint64(index))
	return coldStart{index, time, crc32.ChecksumIEEE(binary.LittleEndian.AppendUint64(b, uint64(time)))}
}

func (c coldStart) belongsTo(log vsr.LogID) bool { return c == newColdStart(log, c.Index, c.Time) }

// ColdStarts lists the cold starts that a replica has executed, oldest first. Any of them may be missing or corrupt.
type ColdStarts []coldStart

// With returns a list that includes the opening entry of a cold start, and reports whether the entry was new.
func (list ColdStarts) With(opening *vsr.Entry) (ColdStarts, bool) {
	log := opening.Roster.Log
	added := newColdStart(log, opening.Index, opening.Time)
	if slices.Contains(list, added) {
		return list, false
	}
	earlier := slices.DeleteFunc(slices.Clone(list), func(c coldStart) bool { return !c.belongsTo(log) || c.Index >= added.Index })
	return append(earlier[max(len(earlier)+1-maxColdStarts, 0):], added), true
}

// lastThrough returns the last cold start at or before an entry, or else the zero value.
func (list ColdStarts) lastThrough(index vsr.Index) coldStart {
	for _, c := range slices.Backward(list) {
		if c.Index <= index {
			return c
		}
	}
	return coldStart{}
}

// Encode returns the list as records of a fixed size.
func (list ColdStarts) Encode() []byte {
	b, _ := binary.Append(nil, binary.LittleEndian, list) // fails only for a type with no fixed size
	return b
}

// DecodeColdStarts returns the whole records of what [ColdStarts.Encode] wrote.
func DecodeColdStarts(b []byte) ColdStarts {
	list := make(ColdStarts, len(b)/binary.Size(coldStart{}))
	_, _ = binary.Decode(b, binary.LittleEndian, list) // b is long enough
	return list
}

// checkColdStarts returns [storage.ErrReplaced] if a donor of the copy's target has had a cold start that lacked this
// replica's last committed entry. A disk can keep the record of a branch that it has since left. So more than f
// peers, and at least two, must have the same record. claimed reports whether some donor has one, confirmed or not.
func (r *Receiver) checkColdStarts() (claimed bool, err error) {
	own := &r.local
	for _, p := range r.peers.all {
		c := p.inventory.ColdStart
		excludes := c.Index <= own.Commit && c.Time > own.CommitTime
		if own.ErasEnded || !excludes || !c.belongsTo(own.Log) || !r.peers.offering(r.copy.target).Has(p.slot) {
			continue
		}
		claimed = true
		if r.peers.remembering(c) > max(p.inventory.Membership.Faults(), 1) {
			return true, fmt.Errorf("%w: a cold start went on from entry %d, after this disk had committed entry %d", storage.ErrReplaced, c.Index-1, own.Commit)
		}
	}
	return claimed, nil
}

// remembering returns how many peers' inventories name a cold start.
func (s *peerSet) remembering(c coldStart) (count int) {
	for _, p := range s.all {
		if p.inventory.ColdStart == c {
			count++
		}
	}
	return count
}
