// Package checkpoint is the format of a replica's whole state after one entry.
//
// A checkpoint is a tree of blobs. Its [Manifest] lists the segments that are
// retained and the parts into which the accounts are cut. Nothing in it is local
// to a replica, so all that execute the entry make the same one, and its
// manifest's hash vouches for every byte below it.
//
// The one local thing is a [Marker], which says that a checkpoint is complete on
// this disk, or is being copied to it.
package checkpoint

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/wire"
)

// version covers the formats of segments and parts too.
const version = 1

// A Manifest is the root of a checkpoint.
type Manifest struct {
	Base     vsr.Base
	Hash     uint64 // the running state hash
	Settings []byte
	Oldest   ledger.Position // the first that is retained
	Segments []Segment       // consecutive, from Oldest to the last position assigned
	Parts    []Part          // in the order of the accounts' ordinals
}

// A Segment is a sealed segment and its name.
type Segment struct {
	segment.Span
	Ref blob.Ref
}

// A Part is a run of accounts. Their terms never change, and are most of the
// bytes, so they are a blob of their own that later checkpoints share.
type Part struct {
	Accounts        int
	Terms, Balances blob.Ref
}

// End returns the position after the last one assigned.
func (m *Manifest) End() ledger.Position {
	if len(m.Segments) == 0 {
		return m.Oldest
	}
	return m.Segments[len(m.Segments)-1].End()
}

// Accounts returns the number of accounts.
func (m *Manifest) Accounts() (count int) {
	for _, part := range m.Parts {
		count += part.Accounts
	}
	return count
}

// State lists the blobs that hold the accounts.
func (m *Manifest) State() []blob.Ref {
	refs := make([]blob.Ref, 0, 2*len(m.Parts))
	seen := make(map[blob.Ref]bool, len(m.Parts)) // two parts may have equal balances
	for _, part := range m.Parts {
		refs = append(refs, part.Terms)
		if !seen[part.Balances] {
			refs, seen[part.Balances] = append(refs, part.Balances), true
		}
	}
	return refs
}

// Bytes returns the size of all the blobs that the manifest lists.
func (m *Manifest) Bytes() (total int64) {
	for _, ref := range m.State() {
		total += ref.Size
	}
	for _, s := range m.Segments {
		total += s.Size
	}
	return total
}

// Encode returns the manifest's bytes.
func (m *Manifest) Encode() []byte {
	b := binary.LittleEndian.AppendUint64(m.Base.Append([]byte{version}), m.Hash)
	b = binary.AppendUvarint(wire.AppendBytes(b, m.Settings), uint64(m.Oldest))
	b = binary.AppendUvarint(b, uint64(len(m.Segments)))
	for _, s := range m.Segments {
		b = binary.AppendVarint(binary.AppendUvarint(s.Ref.Append(b), uint64(s.Count)), int64(s.LastAge))
	}
	b = binary.AppendUvarint(b, uint64(len(m.Parts)))
	for _, part := range m.Parts {
		b = binary.AppendUvarint(part.Balances.Append(part.Terms.Append(b)), uint64(part.Accounts))
	}
	return b
}

// Decode decodes what [Manifest.Encode] wrote.
func Decode(b []byte) (*Manifest, error) {
	r := wire.NewReader(b)
	if found := r.Byte(); r.Err() == nil && found != version {
		return nil, fmt.Errorf("a checkpoint has format version %d, not %d: %w", found, version, wire.ErrUnknownFormat)
	}
	m := &Manifest{Base: vsr.ReadBase(r), Hash: r.Uint64(), Settings: r.Bytes(), Oldest: ledger.Position(r.Uvarint())}
	r.Require(m.Oldest > 0 && m.Oldest < math.MaxInt64)
	for range r.Count(len(blob.Hash{})) {
		ref := blob.ReadRef(r)
		span := segment.Span{First: m.End(), Count: int(r.Uvarint()), Size: ref.Size, LastAge: time.Duration(r.Varint())}
		r.Require(span.Plausible())
		m.Segments = append(m.Segments, Segment{Span: span, Ref: ref})
	}
	for range r.Count(2 * len(blob.Hash{})) {
		part := Part{Terms: blob.ReadRef(r), Balances: blob.ReadRef(r), Accounts: int(r.Uvarint())}
		r.Require(part.Accounts > 0 && int64(part.Accounts) <= part.Balances.Size)
		m.Parts = append(m.Parts, part)
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("checkpoint manifest: %w", err)
	}
	return m, nil
}

// Read loads and verifies a manifest.
func Read(blobs *blob.Store, ref blob.Ref) (*Manifest, error) {
	b, err := blobs.ReadAll(ref)
	if err != nil {
		return nil, err
	}
	return Decode(b)
}
