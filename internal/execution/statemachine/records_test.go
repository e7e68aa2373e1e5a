package statemachine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

const (
	firstRecord  = 1000
	maxSlabBytes = 512 << 10 // as in package segment
	offsetBytes  = 4         // of a word in a segment's table
)

func randomRecords(rng *rand.Rand, count, memoBits int) []ledger.StoredRecord {
	records, time := make([]ledger.StoredRecord, count), int64(1.8e18)
	for i := range records {
		r := &records[i]
		time += rng.Int64N(2) * rng.Int64N(1e6)
		r.Position, r.Time, r.Outcome = ledger.Position(firstRecord+i), time, ledger.Outcome(1+rng.IntN(8))
		r.Op = ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{1, byte(i), byte(i >> 8)}, Amount: 1 + rng.Int64()>>(1+rng.IntN(62))}
		if size := 1 << rng.IntN(memoBits) / 2 * 2; size > 0 {
			r.Op.Memo = bytes.Repeat([]byte{byte(i)}, size)
		}
		switch rng.IntN(8) {
		case 0:
			r.Op = ledger.Op{Kind: ledger.OpenAccount, ID: r.Op.ID, Currency: ledger.Currency{'E', 'U', 'R'}}
		case 1:
			r.Op.Debit, r.Op.Credit = ledger.ID{2}, ledger.ID{3}
		default:
			r.Parties = ledger.Parties{Debit: ledger.Ordinal(rng.Uint32() | 1), Credit: ledger.Ordinal(1 + rng.IntN(300))}
		}
	}
	return records
}

func build(records []ledger.StoredRecord, after func(*segment.Builder)) (*segment.Builder, []byte) {
	supply := segment.NewSupply()
	if len(records) > 1000 {
		supply.Replace(make([]byte, maxSlabBytes))
	}
	b := segment.NewBuilder(firstRecord, supply)
	var writer recordWriter
	for i := range records {
		writer.append(b, &records[i].Op, new(records[i].Verdict()), 0)
		after(b)
	}
	b.Seal()
	var data []byte
	for next := b.Drain(); next != nil; next = b.Drain() {
		data = append(data, next...)
	}
	return b, data
}

func TestEveryReaderGivesBackWhatWasAppended(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, count := range []int{1, segment.BlockRecords - 1, segment.BlockRecords, segment.BlockRecords + 1, 10_000} {
		want := randomRecords(rng, count, 11)
		var images []segment.Image // taken on the way, and read when all is done
		b, data := build(want, func(b *segment.Builder) { images = append(images, b.Image()) })
		sealed := b.Image()
		if !b.Span().Plausible() || b.Span().Size != int64(len(data)) {
			t.Fatalf("%d bytes are described as %+v", len(data), b.Span())
		}
		for range 300 {
			early := rng.IntN(count)
			for reader, held := range map[segment.Reader]int{&images[early]: early + 1, &sealed: count, new(segment.FileOf(b.Span(), data)): count} {
				from, limit := rng.IntN(held), 1+rng.IntN(200)
				var got recordList
				err := reader.Read(ledger.Position(firstRecord+from), limit, rng.IntN(1<<rng.IntN(18)), got.decode)
				if err != nil || len(got) == 0 || len(got) > min(limit, held-from) || !reflect.DeepEqual([]ledger.StoredRecord(got), want[from:][:len(got)]) {
					t.Fatalf("%T gave %d records from %d of %d, %v", reader, len(got), from, held, err)
				}
			}
		}
		if ids, err := segment.IDs(segment.FileOf(b.Span(), data), b.Span(), format.DecodeIDs); err != nil || len(ids) != count || ids[count-1] != want[count-1].Op.ID {
			t.Fatalf("%d ids of %d, %v", len(ids), count, err)
		} else if scanned, err := scannedIDs(data, b.Span()); !slices.Equal(scanned, ids) {
			t.Fatalf("scanned %d ids of %d, %v", len(scanned), count, err)
		}
	}
}

func TestEveryFlippedBitOfASegmentIsFound(t *testing.T) {
	b, data := build(randomRecords(rand.New(rand.NewPCG(2, 2)), 2*segment.BlockRecords+3, 3), func(*segment.Builder) {})
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		if _, err := segment.IDs(segment.FileOf(b.Span(), data), b.Span(), format.DecodeIDs); !errors.Is(err, segment.ErrDamaged) {
			t.Fatalf("bit %d: %v", bit, err)
		}
		if _, err := scannedIDs(data, b.Span()); (err == nil) != (bit/8 >= len(data)-(3+1)*offsetBytes) {
			t.Fatalf("bit %d, scanning: %v", bit, err)
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
}

func TestABlockCannotStandInForAnother(t *testing.T) {
	b, data := build(randomRecords(rand.New(rand.NewPCG(3, 3)), 2*segment.BlockRecords, 3), func(*segment.Builder) {})
	table := data[len(data)-3*offsetBytes:]
	copy(table, table[offsetBytes:]) // the first block now points at the second, which is sound
	if err := segment.FileOf(b.Span(), data).Read(firstRecord, 1, 0, new(recordList).decode); !errors.Is(err, segment.ErrDamaged) {
		t.Fatal(err)
	}
}

func FuzzSegmentFile(f *testing.F) {
	_, data := build(randomRecords(rand.New(rand.NewPCG(4, 4)), 40, 3), func(*segment.Builder) {})
	f.Add(data, 40)
	f.Add(data[:binary.LittleEndian.Uint32(data[len(data)-2*offsetBytes:])], segment.BlockRecords)
	f.Fuzz(func(t *testing.T, data []byte, count int) {
		span := segment.Span{First: firstRecord, Count: count, Size: int64(len(data))}
		if !span.Plausible() {
			return
		}
		if ids, err := segment.IDs(segment.FileOf(span, data), span, format.DecodeIDs); err == nil && len(ids) != count {
			t.Fatalf("%d ids of %d", len(ids), count)
		}
		if ids, err := scannedIDs(data, span); err == nil && len(ids) != count {
			t.Fatalf("scanned %d ids of %d", len(ids), count)
		}
		// No fuzzer gets past a checksum, so try the bytes as a bare block too.
		records, _, _ := ledger.DecodeRecords(nil, data, firstRecord, 0, min(count, segment.BlockRecords))
		for _, r := range records {
			if r.Op.ID != (ledger.ID{}) && r.Op.Validate() != nil || r.Outcome == ledger.IDConflict || r.Outcome > ledger.TooManyAccounts {
				t.Fatalf("decoded %+v", r)
			}
		}
	})
}

func scannedIDs(data []byte, span segment.Span) (all [][16]byte, err error) {
	err = segment.ScanIDs(bytes.NewReader(data), span, format.DecodeIDs, func(ids [][16]byte) { all = append(all, ids...) })
	return all, err
}

// A block's checksum is extended only when the block ends, or when readers are given the records.
func TestABitThatFlipsInANewRecordGetsNoValidChecksum(t *testing.T) {
	records := randomRecords(rand.New(rand.NewPCG(1, 1)), segment.BlockRecords+3, 3)
	for _, flipAfter := range []int{1, 3, segment.BlockRecords + 2} {
		for bit := range 8 * ledger.MinRecordBytes {
			b, data := build(records, func(b *segment.Builder) {
				if b.Span().Count == flipAfter {
					slab, _, _ := b.BeginRecord(ledger.MaxRecordBytes) // changes no byte within a block
					slab[len(slab)-1-bit/8] ^= 1 << (bit % 8)
				}
			})
			for _, reader := range []segment.Reader{new(b.Image()), new(segment.FileOf(b.Span(), data))} {
				var got recordList
				if err := reader.Read(firstRecord, len(records), len(data), got.decode); !errors.Is(err, segment.ErrDamaged) {
					t.Fatalf("bit %d flipped in record %d, and %T gave %d records with the error %v", bit, flipAfter, reader, len(got), err)
				}
			}
		}
	}
}

// The blob's hash covers the flipped bit, so no peer has that blob. Only executing the log again can mend the segment.
func TestASegmentThatWasCorruptBeforeItWasStoredCountsAsCorruptMemory(t *testing.T) {
	m, log := open(t, memfs.New(), Options{MemoryBytes: 1}), new(chain)
	applyAll(t, m, log.next(vsr.KindFounding, DefaultSettings().Encode()), log.operations(opening(0), opening(1), transfer(2, 0, 1)))
	slab, _, _ := m.state.history.Open().BeginRecord(ledger.MaxRecordBytes) // changes no byte within a block
	slab[len(slab)-1] ^= 1
	applyAll(t, m, log.next(vsr.KindCheckpoint, nil))
	if err := m.State().Corruption; err != nil {
		t.Fatalf("the bit was found before the segment was stored: %v", err)
	}
	if _, _, err := m.Lookup([]ledger.ID{numbered(2)}); !errors.Is(err, storage.ErrDamaged) {
		t.Fatalf("the look-up gives %v", err)
	}
	if m.State().Corruption == nil {
		t.Error("the replica would wait for a peer to repair the segment")
	}
}

// Both encodings of a record are made from one operation, so only a peer can notice.
func TestABitThatFlipsInAnOperationBeforeItIsRecordedReachesNoReader(t *testing.T) {
	var hashes [2]uint64
	for flip := range byte(2) {
		m, log, op := open(t, memfs.New(), tiny), &chain{version: 5}, transfer(2, 0, 1)
		op.Memo = []byte("rent")
		applyAll(t, m, log.next(vsr.KindFounding, DefaultSettings().Encode()), log.operations(opening(0), opening(1)))
		entry := log.operations(op)
		entry.Body[len(entry.Body)-1] ^= flip
		if _, _, err := m.Apply([]*vsr.Entry{entry}, false); err != nil || m.State().Corruption != nil {
			return // the replica has noticed by itself
		}
		hashes[flip] = m.State().Hash
	}
	if hashes[0] == hashes[1] {
		t.Error("a peer would confirm the record with the wrong memo")
	}
}

func BenchmarkAppendRecord(b *testing.B) {
	records := randomRecords(rand.New(rand.NewPCG(1, 1)), 1<<14, 7)
	for b.Loop() {
		open, writer := segment.NewBuilder(firstRecord, nil), recordWriter{}
		for i := range records {
			writer.append(open, &records[i].Op, new(records[i].Verdict()), 0)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(records)), "ns/record")
}
