package statemachine

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/base/opcount"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

// This file fits the ledger's records to storage's segments, and tables.go does the same for checkpoints.

var format = storage.Format{DecodeIDs: ledger.DecodeRecordIDs, NewState: newStateBuilder}

// These don't compile unless every record of the ledger has a size that a segment allows.
const (
	_ = uint(ledger.MinRecordBytes - segment.MinRecordBytes)
	_ = uint(segment.MaxRecordBytes - ledger.MaxRecordBytes)
)

// A recordWriter appends records to the open segment. Its own method encodes each twice, for the callers
// whose checksums no peer compares: see [segment.Builder].
type recordWriter struct{ encoder, twinEncoder ledger.RecordEncoder }

// append adds a record to a segment, and returns a hash of the bytes from which its checksum is computed.
func (w *recordWriter) append(open *segment.Builder, op *ledger.Op, v *ledger.Verdict, logAge time.Duration) (digest uint64) {
	buffer, twin, startsBlock := open.BeginRecord(v.MaxBytes(op))
	if startsBlock {
		*w = recordWriter{}
	}
	buffer = w.encoder.Append(buffer, op, v)
	start := len(twin)
	twin = w.twinEncoder.Append(twin, op, v)
	opcount.Checksummed(twin[start:])
	digest = xxh3.Hash(twin[start:])
	open.EndRecord(buffer, twin, logAge)
	return digest
}

// indexNewest adds the ids of the records that a [recordWriter] has appended to the id index.
func (s *replicatedState) indexNewest() {
	s.history.IndexNewest(s.unindexed)
	s.unindexed = s.unindexed[:0]
}

// A recordList collects the records of the blocks that it decodes.
type recordList []ledger.StoredRecord

// decode is a [segment.Decoder].
func (l *recordList) decode(b segment.Block) (rest []byte, ok bool) {
	*l, rest, ok = ledger.DecodeRecords(*l, b.Data, b.First, b.Skip, b.Count)
	return rest, ok
}

// replace is a [segment.Decoder] that keeps only the latest block.
func (l *recordList) replace(b segment.Block) (rest []byte, ok bool) {
	*l = (*l)[:0]
	return l.decode(b)
}

// read appends records from a retained position, with the limits that [segment.Reader] describes.
// The records are not expanded, and their memos must not be changed.
func (m *Machine) read(snap *snapshot, records recordList, from ledger.Position, limit, maxBytes int) (recordList, error) {
	if err := m.store.Read(&snap.history, from, limit, maxBytes, records.decode); err != nil {
		return nil, err
	}
	return records, nil
}

// errUnknownOrdinal is the error for a record that names an account which does not exist.
var errUnknownOrdinal = storage.AsDamage(segment.ErrDamaged)
