package checkpoint

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

// HashesVersion is the first cluster version whose manifests have a [HashTable].
const HashesVersion = 7

// A Fingerprint is a segment's last position, and a hash of its blob's name. The zero Fingerprint names no segment.
// Branches of a log never meet again, so two logs that have one fingerprint share all history through that segment.
type Fingerprint [2]uint64

const fingerprintBytes = 16

// FingerprintOf returns the fingerprint of the segment that ends at a position.
func FingerprintOf(last order.Position, ref blob.Ref) Fingerprint {
	return Fingerprint{uint64(last), xxh3.Hash(ref.Append(nil))}
}

// BlankThrough returns the row of a [HashTable] for positions whose segments are not known.
func BlankThrough(last order.Position) Fingerprint { return Fingerprint{uint64(last)} }

// Last returns the segment's last position.
func (f Fingerprint) Last() order.Position { return order.Position(f[0]) }

// IsBlank reports whether f has no hash.
func (f Fingerprint) IsBlank() bool { return f[1] == 0 }

// Fingerprint returns the fingerprint of a segment that is not thinned.
func (s Segment) Fingerprint() Fingerprint { return FingerprintOf(s.End()-1, s.Ref) }

// A HashTable is a sorted, append-only list of the fingerprints of the segments that a manifest no longer lists whole.
// So a checkpoint has the hash of every segment that its log has sealed. Read it through an [Index].
//
// Invariant: the rows are consecutive, and end just before [Manifest.FirstRecord]. A checkpoint's table follows from the
// previous manifest alone, and a part is never written or read again for that, so the table's size costs a checkpoint only the parts' names.
type HashTable struct {
	From      order.Position // the first position of the first row; zero if there is no row
	HasBlanks bool           // some row is blank
	Parts     []HashPart
	Tail      []Fingerprint // the rows after the parts, which are too few for another
}

// A HashPart is some rows of a [HashTable], in one blob.
type HashPart struct {
	Last order.Position
	Ref  blob.Ref
}

// MaxHashRows is the most rows that a part has. A busy log, which seals a segment every 10 s, then adds two parts a day.
const MaxHashRows = 4096

// HashRows returns how many rows fill a part. Only a test's chunks are small enough to lower that number.
func HashRows(chunkBytes int) int { return min(MaxHashRows, max(chunkBytes/64, 1)) }

// FirstHashed returns the first position that the table or a whole segment covers. Earlier history was thinned before [HashesVersion].
func (m *Manifest) FirstHashed() order.Position {
	if m.Hashes.From == 0 {
		return m.FirstRecord()
	}
	return m.Hashes.From
}

// A Backfill is consecutive rows for history that was thinned before [HashesVersion].
// It is a compare-and-set: it takes effect only if its rows end just before [Manifest.FirstHashed].
type Backfill struct {
	From order.Position // the first position of the first row
	Rows []Fingerprint
}

// Append encodes b.
func (b Backfill) Append(to []byte) []byte {
	return wire.AppendBytes(binary.AppendUvarint(to, uint64(b.From)), appendRows(nil, b.Rows))
}

// ReadBackfill decodes what [Backfill.Append] wrote. It refuses rows that overlap.
func ReadBackfill(r *wire.Reader) Backfill {
	b := Backfill{From: order.Position(r.Uvarint())}
	b.Rows = readRows(r, b.From)
	r.Require(b.From > 0 && len(b.Rows) > 0)
	return b
}

// writeHashes extends the previous checkpoint's table by the backfill, and by the segments that have been thinned since.
func (w *Writer) writeHashes(blobs *blob.Store, earlier *Manifest) (t HashTable, _ error) {
	t = earlier.Hashes
	put := func(rows []Fingerprint) (HashPart, error) {
		ref, err := blobs.Put(appendRows(nil, rows), w.ChunkBytes)
		return HashPart{rows[len(rows)-1].Last(), ref}, err
	}
	if rows := w.State.Backfill.Rows; len(rows) > 0 && rows[len(rows)-1].Last()+1 == earlier.FirstHashed() {
		part, err := put(rows)
		if err != nil {
			return t, err
		}
		t.From, t.Parts = w.State.Backfill.From, slices.Concat([]HashPart{part}, t.Parts)
		t.HasBlanks = t.HasBlanks || slices.ContainsFunc(rows, Fingerprint.IsBlank)
	}
	t.Parts, t.Tail = slices.Clip(t.Parts), slices.Clip(t.Tail)
	end := w.Manifest.FirstRecord()
	for _, s := range earlier.Expired[len(earlier.Thinned()):] { // a thinning ends at a later checkpoint than it began
		if s.End() > end {
			break
		}
		if t.From == 0 {
			t.From = s.First
		}
		t.Tail = append(t.Tail, s.Fingerprint())
	}
	for full := HashRows(w.ChunkBytes); len(t.Tail) >= full; t.Tail = t.Tail[full:] {
		part, err := put(t.Tail[:full])
		if err != nil {
			return t, err
		}
		t.Parts = append(t.Parts, part)
	}
	if len(t.Tail) == 0 {
		t.Tail = nil
	}
	return t, nil
}

func (t HashTable) refs() (refs []blob.Ref) {
	for _, part := range t.Parts {
		refs = append(refs, part.Ref)
	}
	return refs
}

func (t HashTable) append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(t.From))
	if t.From == 0 {
		return b
	}
	b = binary.AppendUvarint(wire.AppendBool(b, t.HasBlanks), uint64(len(t.Parts)))
	for _, part := range t.Parts {
		b = binary.AppendUvarint(part.Ref.Append(b), uint64(part.Last))
	}
	return wire.AppendBytes(b, appendRows(nil, t.Tail))
}

// readHashTable is given the position just before which the rows must end.
func readHashTable(r *wire.Reader, end order.Position) (t HashTable) {
	t.From = order.Position(r.Uvarint())
	if t.From == 0 {
		return t
	}
	t.HasBlanks = r.Bool()
	next := t.From
	for range r.Count(len(blob.Hash{})) {
		part := HashPart{Ref: blob.ReadRef(r), Last: order.Position(r.Uvarint())}
		r.Require(next <= part.Last && part.Last < end)
		t.Parts, next = append(t.Parts, part), part.Last+1
	}
	t.Tail = readRows(r, next)
	if len(t.Tail) > 0 {
		next = t.Tail[len(t.Tail)-1].Last() + 1
	}
	r.Require(next == end)
	return t
}

func appendRows(b []byte, rows []Fingerprint) []byte {
	for _, row := range rows {
		b = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, row[0]), row[1])
	}
	return b
}

func readRows(r *wire.Reader, first order.Position) []Fingerprint {
	rows, ok := decodeRows(r.Bytes(), first)
	r.Require(ok)
	return rows
}

// decodeRows reports whether the rows are whole, and ascend from a position.
func decodeRows(b []byte, first order.Position) (rows []Fingerprint, ok bool) {
	if len(b)%fingerprintBytes != 0 || len(b) > MaxHashRows*fingerprintBytes {
		return nil, false
	}
	for encoded := range slices.Chunk(b, fingerprintBytes) {
		row := Fingerprint{binary.LittleEndian.Uint64(encoded), binary.LittleEndian.Uint64(encoded[8:])}
		if row.Last() < first {
			return nil, false
		}
		rows, first = append(rows, row), row.Last()+1
	}
	return rows, true
}
