package kept

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

// A sample is a file, and the receipts that it was made from.
type sample struct {
	File
	receipts []Receipt
	data     []byte
	fetches  int
}

// newSample draws count receipts. gap gives the distance from each position to the next.
func newSample(rng *rand.Rand, count int, gap func() uint64) *sample {
	s := &sample{File: File{First: 1 << 40}}
	b, r := NewBuilder(s.First), Receipt{Position: s.First - 1, Time: 1.8e18}
	for range count {
		binary.LittleEndian.PutUint64(r.ID[:], rng.Uint64())
		r.ID[6], r.ID[8] = []byte{0x40, 0x70}[rng.IntN(2)], 0x80
		r.Position += order.Position(gap())
		r.Time += rng.Int64N(2) * rng.Int64N(1e6)
		r.Digest, r.Outcome = rng.Uint32(), uint8(rng.Uint32())
		r.Outcome, r.Space = r.Outcome%hasSpace, uint16(r.Digest)*uint16(r.Outcome/248) // one in 32 has a space
		s.receipts = append(s.receipts, r)
		b.Add(&r)
	}
	var pieces [][]byte
	s.Layout, pieces = b.Finish()
	s.End, s.data = r.Position+order.Position(gap()), slices.Concat(pieces...)
	s.Fetch = func(offset int64, length int) ([]byte, error) {
		s.fetches++
		return s.data[offset:][:length], nil
	}
	return s
}

func (s *sample) section(section Section, from order.Position) []Receipt {
	return slices.DeleteFunc(slices.Clone(s.receipts), func(r Receipt) bool { return SectionOf(&r.ID) != section || r.Position < from })
}

func TestEveryReceiptIsFoundAndNoOther(t *testing.T) {
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 0))
		s := newSample(rng, rng.IntN(2<<rng.IntN(12)), func() uint64 { return 1 + rng.Uint64N(1<<rng.IntN(1+int(seed%3)*20)) })
		if int64(len(s.data)) != s.Layout.Bytes() || len(s.receipts) != s.Layout.Count() {
			t.Fatalf("seed %d: %d receipts in %d bytes have the layout %v", seed, len(s.receipts), len(s.data), s.Layout)
		}
		for _, want := range s.receipts {
			if got, found, err := s.Find(&want.ID, want.Position); got != want || !found || err != nil {
				t.Fatalf("seed %d: found %+v, %v, want %+v", seed, got, err, want)
			}
			if _, found, err := s.Find(&want.ID, want.Position+1); found || err != nil {
				t.Fatalf("seed %d: %+v is also found at the next position, or %v", seed, want, err)
			}
		}
		var got []Receipt
		collect := func(r *Receipt) { got = append(got, *r) }
		if err := s.Scan(collect); err != nil || !slices.Equal(got, append(s.section(Undated, 0), s.section(Dated, 0)...)) {
			t.Fatalf("seed %d: a scan gave %d of %d receipts, and %v", seed, len(got), len(s.receipts), err)
		}
		got = nil
		from, section := s.First+order.Position(rng.Uint64N(uint64(s.End-s.First)+1)), Section(seed%2)
		for next := from; next < s.End; {
			var err error
			if next, err = s.Read(section, next, rng.IntN(5000), collect); err != nil {
				t.Fatal(err)
			}
		}
		if want := s.section(section, from); !slices.Equal(got, want) {
			t.Fatalf("seed %d: reads gave %d receipts, want %d", seed, len(got), len(want))
		}
	}
}

func TestALargeFileIsSmallAndTakesFewReads(t *testing.T) {
	s := newSample(rand.New(rand.NewPCG(1, 0)), 200_000, func() uint64 { return 1 })
	for i := 0; i < len(s.receipts); i += 100 {
		if _, found, err := s.Find(&s.receipts[i].ID, s.receipts[i].Position); !found || err != nil {
			t.Fatal("a receipt is not found: ", err)
		}
	}
	if reads, bytes := float64(s.fetches)/2000, float64(len(s.data))/200_000; reads > 3.5 || bytes > 26 {
		t.Errorf("a receipt takes %.1f reads and %.1f bytes", reads, bytes)
	}
}

func TestEveryFlippedByteIsFound(t *testing.T) {
	s := newSample(rand.New(rand.NewPCG(1, 0)), 200, func() uint64 { return 3 })
	for i := range s.data {
		s.data[i] ^= 1 << (i % 8)
		if err := s.Scan(func(*Receipt) {}); !errors.Is(err, segment.ErrDamaged) {
			t.Fatalf("with byte %d flipped, a scan gave %v", i, err)
		}
		s.data[i] ^= 1 << (i % 8)
	}
	copy(s.data, s.data[pageBytes:2*pageBytes])
	if err := s.Scan(func(*Receipt) {}); !errors.Is(err, segment.ErrDamaged) {
		t.Fatalf("with a page in the wrong place, a scan gave %v", err)
	}
}
