package archive

import (
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/kept"
)

// maxIDRanges bounds [Segment.IDSeconds]. It leaves room for a few clients whose clocks are far off.
const maxIDRanges = 16

// describe makes a segment's descriptor from the bucket's copy, and so verifies that copy.
func (a Archive) describe(ctx context.Context, listed checkpoint.Segment) (Segment, error) {
	s := Segment{Log: a.Log, Range: Range{listed.First, listed.End() - 1}, Blob: listed.Ref, LastAge: listed.LastAge}
	var seconds []int64
	err := a.Scan(ctx, listed, func(block []ledger.StoredRecord) error {
		s.FirstTime, s.LastTime = cmp.Or(s.FirstTime, block[0].Time), block[len(block)-1].Time
		for i := range block {
			if IsPayment(&block[i].Record) {
				s.Payments++
			}
			id := [16]byte(block[i].Op.ID)
			if kept.SectionOf(&id) != kept.Dated {
				continue
			}
			if second := int64(binary.BigEndian.Uint64(id[:])>>16) / 1000; len(seconds) == 0 || second != seconds[len(seconds)-1] {
				seconds = append(seconds, second)
			}
		}
		return nil
	})
	s.IDSeconds = cover(seconds, maxIDRanges)
	return s, err
}

// IsPayment reports whether a record has moved money.
func IsPayment(r *ledger.Record) bool {
	switch op := &r.Op; {
	case r.Outcome != ledger.Applied:
		return false
	case op.Kind.HasLegs():
		return !op.IsHold()
	case op.Kind == ledger.Resolve:
		return op.Resolve().Action == ledger.Post
	}
	return r.Op.Kind == ledger.Transfer || r.Op.Captures()
}

// Scan passes visit each block of a segment, unexpanded, and verifies the whole blob. It makes one request.
func (a Archive) Scan(ctx context.Context, s checkpoint.Segment, visit func([]ledger.StoredRecord) error) error {
	r, err := a.OpenBlob(ctx, s.Ref)
	if err != nil {
		return err
	}
	defer r.Close()
	return scan(r, r.name, s, visit)
}

// scan reads a segment's blob to its end, from a reader that verifies it.
func scan(r io.Reader, name string, s checkpoint.Segment, visit func([]ledger.StoredRecord) error) error {
	err := statemachine.ScanRecords(r, s.Span, visit)
	if err == nil {
		_, err = io.Copy(io.Discard, r)
	}
	return naming(name, err)
}

// cover returns the smallest cover of some numbers by at most count ranges. It cuts at the widest gaps.
func cover(numbers []int64, count int) (ranges [][2]int64) {
	if len(numbers) == 0 {
		return nil
	}
	slices.Sort(numbers)
	var cuts []int // the indexes at which a range may begin
	for i := 1; i < len(numbers); i++ {
		if numbers[i] > numbers[i-1]+1 {
			cuts = append(cuts, i)
		}
	}
	slices.SortStableFunc(cuts, func(i, j int) int { return cmp.Compare(numbers[j]-numbers[j-1], numbers[i]-numbers[i-1]) })
	cuts = append(cuts[:min(len(cuts), count-1)], len(numbers))
	slices.Sort(cuts)
	start := 0
	for _, end := range cuts {
		ranges, start = append(ranges, [2]int64{numbers[start], numbers[end-1]}), end
	}
	return ranges
}
