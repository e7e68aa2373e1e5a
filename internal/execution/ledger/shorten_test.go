package ledger

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func mixedRequest(t *testing.T) []byte {
	post, err := NewResolve(ID{5}, ResolveTerms{Hold: ID{4}, Action: Post})
	if err != nil {
		t.Fatal(err)
	}
	var ops []byte
	for i, op := range []*Op{
		transfer(2, 299, 5), transaction(leg(1, 2, 1), leg(200, 3, 1<<40)), transfer(2, 301, 500), transaction(leg(1, 301, 1)),
		transaction(), opening(400, euro, 0), &post, transfer(7, 8, 1<<62),
	} {
		op.ID = ID{9, byte(i)}
		ops = op.Append(ops)
	}
	return ops
}

// expanded returns the long form of a request in the log's form, or nil if some operation has another writer.
func expanded(d Directory, short []byte, writer WriterRef) (long []byte) {
	for decoder := new(LogDecoder); len(short) > 0; {
		var op Op
		named, rest, err := decoder.Decode(short, &op)
		if err != nil || d.writer(decoder.Writer()) != d.writer(writer) {
			return nil
		}
		d.Expand(&op, named)
		long, short = op.Append(long), rest
	}
	return long
}

func TestNoFlippedBitInAParsedRequestChangesWhatTheLogIsTold(t *testing.T) {
	d, ops := populated(300).Directory(), mixedRequest(t)
	for _, writer := range []WriterRef{{}, d.Sign(Writer{Name: "ann"}, 0)} {
		r, err := ParseRequest(slices.Clone(ops), ChecksumOf(ops), Writer{})
		if err != nil || r.Len() != 8 {
			t.Fatalf("parsed %d operations: %v", r.Len(), err)
		}
		passes := func() bool {
			s := d.ShortenRequest(r, writer)
			if s.Checksum.Syndrome(s.Ops) != 0 {
				return false
			}
			if !bytes.Equal(expanded(d, s.Ops, writer), ops) || !s.HasPost {
				t.Fatalf("%+v passes as %+v", r, s)
			}
			return true
		}
		if !passes() || len(d.Shorten(ops, writer)) > len(ops)-4*ShortFormSavingBytes {
			t.Fatal("a sound request fails its check, or is not shortened")
		}
		for bit := range 8 * len(r.Ops) {
			r.Ops[bit/8] ^= 1 << (bit % 8)
			passes()
			r.Ops[bit/8] ^= 1 << (bit % 8)
		}
		for bit := range 32 * len(r.Starts) {
			r.Starts[bit/32] ^= 1 << (bit % 32)
			passes()
			r.Starts[bit/32] ^= 1 << (bit % 32)
		}
	}
}

func TestNoFlippedBitInTheShortFormGivesTheRequestsChecksum(t *testing.T) {
	d, ops := populated(300).Directory(), mixedRequest(t)
	writer := d.Sign(Writer{Name: "ann"}, 0)
	short := d.Shorten(ops, writer)
	for bit := range 8 * len(short) {
		short[bit/8] ^= 1 << (bit % 8)
		if sum, _ := new(shortener).checksumOfLongForm(&d, short, writer); sum == ChecksumOf(ops) {
			t.Errorf("bit %d goes unnoticed", bit)
		}
		short[bit/8] ^= 1 << (bit % 8)
	}
}

func TestALargeRequestKnowsWhereEachOperationIs(t *testing.T) {
	var ops []byte
	var want [][]byte
	for i := range 2000 {
		op := transfer(1, 2, int64(i+1))
		op.ID, op.Memo = numbered(i+1), make([]byte, (2000-i)/2)
		want, ops = append(want, op.Append(nil)), op.Append(ops)
	}
	r := RequestOf(ops, 0)
	for place := range want {
		if r.Len() != len(want) || !bytes.Equal(r.Op(place), want[place]) {
			t.Fatalf("operation %d of %d is %x", place, r.Len(), r.Op(place))
		}
	}
}

// BenchmarkRequest parses and shortens requests of 100 operations, among ten million accounts. The time is for one operation.
func BenchmarkRequest(b *testing.B) {
	const count, batch = 10_000_000, 100
	d, rng := populated(count).Directory(), rand.New(rand.NewPCG(1, 2))
	zipf := rand.NewZipf(rng, 1.1, 1, count-1)
	draw := func() int { return 1 + int(zipf.Uint64()*2654435761%count) }
	for name, next := range map[string]func() *Op{
		"transfers": func() *Op { return transfer(draw(), draw(), 1+rng.Int64N(100_000)) },
		"three-legs": func() *Op {
			return transaction(leg(draw(), draw(), 500), leg(draw(), draw(), 50_000), leg(draw(), draw(), 5))
		},
	} {
		requests := make([][]byte, 10_000)
		for i := range len(requests) * batch {
			op := next()
			op.ID, op.Memo = numbered(i+1), make([]byte, 32)
			requests[i/batch] = op.Append(requests[i/batch])
		}
		b.Run(name, func(b *testing.B) {
			for done := 0; done < b.N; done += batch {
				ops := requests[done/batch%len(requests)]
				r, _ := ParseRequest(ops, ChecksumOf(ops), Writer{})
				d.ShortenRequest(r, WriterRef{ordinal: 1})
			}
		})
	}
}

func TestAPaymentIsAppendedAsItsConstructorWouldMakeIt(t *testing.T) {
	same := func(got []byte, err error, want Op, wantErr error) {
		t.Helper()
		if fmt.Sprint(err) != fmt.Sprint(wantErr) || err == nil && !bytes.Equal(got, want.Append([]byte{1})) {
			t.Errorf("got %x, %v for %+v, %v", got, err, want, wantErr)
		}
	}
	for _, id := range []ID{{}, {1}, {2}} {
		for _, memo := range [][]byte{nil, []byte("rent"), make([]byte, MaxMemoBytes+1)} {
			for _, legs := range [][]Leg{nil, {leg(1, 2, 300), leg(2, 3, 1)}, {{Amount: 1}}} {
				terms := TransactionTerms{Legs: legs, Memo: memo, Reference: "r", RefersTo: ID{3}, Expires: 1 << 60}
				got, err := AppendTransaction([]byte{1}, id, &terms)
				want, wantErr := NewTransaction(id, terms)
				same(got, err, want, wantErr)
			}
			terms := ResolveTerms{Hold: ID{2}, Action: Void, Memo: memo}
			got, err := AppendResolve([]byte{1}, id, terms)
			want, wantErr := NewResolve(id, terms)
			same(got, err, want, wantErr)
		}
	}
}
