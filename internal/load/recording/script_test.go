package recording

import (
	"bytes"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
)

var harborline = Shape{Seed: 1, Accounts: 10_000_000, Zipf: 1.1, RandomIDs: 0.5, Sessions: 40_000, MemoBytes: 32}

func TestIdentifyUndoesOperation(t *testing.T) {
	script := NewScript(Shape{Seed: 3, Accounts: 100, RandomIDs: 0.3, CounterIDs: 0.3, Sessions: 7, MemoBytes: 13})
	var op Op
	for n := uint64(0); n < Unsent; n += 1 + n/50 {
		want := Body(n % 2 * min(n/100, 1))
		script.Operation(n, want, &op)
		if got, body := script.Identify(&op); got != n || body != want {
			t.Fatalf("operation %d with body %d was taken for %d with %d", n, want, got, body)
		}
	}
	for name, garble := range map[string]func(){
		"kind":   func() { op.Opens = true },
		"debit":  func() { op.Debit[3]++ },
		"credit": func() { op.Credit[12]++ },
		"amount": func() { op.Amount-- },
		"memo":   func() { op.Memo[12]++ },
		"id":     func() { op.ID[0]++ },
	} {
		script.Operation(500, Original, &op)
		garble()
		if _, body := script.Identify(&op); body < Garbled {
			t.Errorf("a wrong %s went unnoticed", name)
		}
	}
}

func TestIDsAreUUIDs(t *testing.T) {
	script := NewScript(harborline)
	var versions [16]int
	var latest ID
	for n := range uint64(100_000) {
		id := script.ID(n)
		versions[id[6]>>4]++
		if id[8]>>6 != 0b10 {
			t.Fatalf("%x has the wrong variant", id)
		}
		if id[6]>>4 == 7 {
			if bytes.Compare(id[:6], latest[:6]) < 0 {
				t.Fatalf("%x follows %x", id, latest)
			}
			latest = id
		}
	}
	if versions[4]+versions[7] != 100_000 || versions[4] < 49_000 || versions[7] < 49_000 {
		t.Errorf("versions are %v; want half 4 and half 7", versions)
	}
}

func TestPopularityFollowsZipf(t *testing.T) {
	shape := harborline
	shape.Accounts = 100_000
	script := NewScript(shape)
	const draws = 2_000_000
	counts := make([]int, shape.Accounts)
	for n := range uint64(draws) {
		counts[script.PickAccount(Hash(9, n))]++
	}
	var total, want, got float64
	for rank := range shape.Accounts {
		total += math.Pow(float64(rank+1), -shape.Zipf)
	}
	for rank := range shape.Accounts {
		want += math.Pow(float64(rank+1), -shape.Zipf) / total
		got += float64(counts[rank*2_654_435_761%shape.Accounts]) / draws
		if math.Abs(got-want) > 0.002 {
			t.Fatalf("the top %d accounts get %.4f of the picks; want %.4f", rank+1, got, want)
		}
	}
}

func FuzzCodec(f *testing.F) {
	// The other seeds, in testdata, are an encoded call, page and statement.
	f.Add([]byte(`{"event":{"time":1,"kind":"cut","slot":1,"peer":2}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var call, again Call
		r := wire.NewReader(data)
		readCall(r, &call, &Call{})
		if r.Err() == nil {
			readCall(wire.NewReader(appendCall(nil, &call, &Call{})), &again, &Call{})
			if again != call {
				t.Fatalf("%+v came back as %+v", call, again)
			}
		}
		readPage(wire.NewReader(data), &Page{})
		readStatement(wire.NewReader(data), &Statement{})
		_, _ = openTrace(bytes.NewReader(data))
		_, _ = readJournal(strings.NewReader(string(data)), 5)
	})
}

func BenchmarkOperation(b *testing.B) {
	script := NewScript(harborline)
	var op Op
	for n := harborline.Accounts; b.Loop(); n++ {
		script.Operation(n, Original, &op)
	}
}

// A process that began after the wall clock stepped finds another anchor.
func TestAnAdoptedAnchorSetsTheClock(t *testing.T) {
	own := ClockAnchor()
	defer own.Adopt()
	earlier := own - Anchor(90*time.Second)
	earlier.Adopt()
	before, now, after := machineClock(), Now(), machineClock()
	const slack = int64(time.Millisecond)
	now -= int64(earlier)
	if now < before-slack || now > after+slack || ClockAnchor() != earlier {
		t.Errorf("the clock reads %d between %d and %d", now, before, after)
	}
}
