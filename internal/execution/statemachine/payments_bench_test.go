package statemachine

import (
	"context"
	"fmt"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// newID returns a UUIDv7, from a clock that advances as if 240,000 ids were made each second.
func (n *bench) newID() ledger.ID {
	n.count++
	return datedID(n.rng, 1.8e18+int64(n.count/240)*1e6)
}

func (n *bench) transaction(legs int, expires int64) ledger.Op {
	terms := ledger.TransactionTerms{Expires: expires}
	for len(terms.Legs) < legs {
		if leg := (ledger.Leg{Debit: numbered(n.account()), Credit: numbered(n.account()), Amount: 1 + n.rng.Int64N(10_000)}); leg.Debit != leg.Credit {
			terms.Legs = append(terms.Legs, leg)
		}
	}
	return must(ledger.NewTransaction(n.newID(), terms))
}

// measure reports what each lane spends on one unit of work, and the unit's bytes in history.
// Each call of next appends one step's operations, and an entry has about 250 units.
func (n *bench) measure(b *testing.B, total, unitsPerStep int, next func([]byte) []byte) {
	var spent [3]time.Duration
	var gateway time.Duration
	units, bytesBefore := 0, n.State().RetainedBytes
	for units < total {
		entries := make([]*vsr.Entry, 80)
		for i := range entries {
			var body []byte
			for end := units + 250; units < end; units += unitsPerStep {
				body = next(body)
			}
			start := time.Now()
			body = n.ShortenRequest(ledger.RequestOf(body, 0), n.Sign(ledger.Writer{Name: "payments"}, n.Last())).Ops
			gateway += time.Since(start)
			entries[i] = n.log.next(vsr.KindOperations, body)
		}
		n.run(b, entries, &spent)
	}
	for i, unit := range []string{"prefetch-ns/op", "ns/op", "background-ns/op"} {
		b.ReportMetric(float64(spent[i])/float64(units), unit)
	}
	b.ReportMetric(float64(gateway)/float64(units), "gateway-ns/op")
	b.ReportMetric(float64(n.State().RetainedBytes-bytesBefore)/float64(units), "history-B/op")
}

// BenchmarkPayments compares a transfer, a leg, and a hold that is posted while 2.4 million are open.
// ns/op is that of Apply, the serial path. Run it with -benchtime=3000000x.
func BenchmarkPayments(b *testing.B) {
	n := newBenchAt(b, 7)
	transfers := func(b *testing.B) {
		n.measure(b, b.N, 1, func(body []byte) []byte {
			op := transfer(n.rng.Uint64N(10_000), n.account(), n.account())
			op.ID = n.newID()
			return op.Append(body)
		})
	}
	bothWays := func(name string, run func(*testing.B)) {
		for _, accounts := range []string{"zipf", "uniform"} {
			n.uniform = accounts == "uniform"
			b.Run(name+"/"+accounts, run)
		}
	}
	bothWays("transfer", transfers)
	for _, legs := range []int{1, 2, 4, 50} {
		bothWays(fmt.Sprint("legs=", legs), func(b *testing.B) {
			n.measure(b, b.N, legs, func(body []byte) []byte { return new(n.transaction(legs, 0)).Append(body) })
		})
	}
	const openHolds = 2_400_000
	var open []ledger.ID
	holdAndPost := func(body []byte) []byte {
		hold := n.transaction(1, int64(time.Hour)+int64(n.count)*4000+n.rng.Int64N(5e6))
		if len(open) < openHolds {
			open = append(open, hold.ID)
			return hold.Append(body)
		}
		chosen := &open[n.rng.IntN(openHolds)]
		post := must(ledger.NewResolve(n.newID(), ledger.ResolveTerms{Hold: *chosen, Action: ledger.Post}))
		*chosen = hold.ID
		return post.Append(hold.Append(body))
	}
	bothWays("hold", func(b *testing.B) {
		n.measure(b, openHolds, 1, holdAndPost)
		n.measure(b, b.N, 1, holdAndPost)
	})
	bothWays("transfer-beside-holds", transfers)
	bothWays("transfer-after-a-cut", func(b *testing.B) {
		applyAll(b, n.Machine, n.log.operations(ledger.Op{Kind: ledger.Cut, ID: ledger.ID{1}}))
		transfers(b)
	})
}

// BenchmarkCut makes cuts of ten million accounts, and reads each in pages of 256 KiB.
func BenchmarkCut(b *testing.B) {
	n := newBenchAt(b, 7)
	var spent [3]time.Duration
	var reading time.Duration
	for b.Loop() {
		n.log.wait(time.Minute)
		id := n.newID()
		n.run(b, []*vsr.Entry{n.log.operations(ledger.Op{Kind: ledger.Cut, ID: id})}, &spent)
		start := time.Now()
		for page := must(n.ReadCut(id, 0, 0)); page.Next != 0; {
			page = must(n.ReadCut(id, page.Next, 256<<10))
		}
		reading += time.Since(start)
	}
	for unit, took := range map[string]time.Duration{"apply-ms/op": spent[1], "background-ms/op": spent[2], "read-ms/op": reading} {
		b.ReportMetric(took.Seconds()*1000/float64(b.N), unit)
	}
}

// BenchmarkMix executes a day's payments: half are transfers, a fifth are transactions, and the rest are holds, with up to three legs.
// Each hold is resolved when 1.2 million more have been made, but one in twenty expires. Run it with -benchtime=4000000x.
func BenchmarkMix(b *testing.B) {
	const openHolds = 1_200_000
	n := newBenchAt(b, 7)
	var open []ledger.ID
	next := func(body []byte) []byte {
		n.log.wait(time.Microsecond)
		switch draw := n.rng.IntN(100); {
		case len(open) > openHolds:
			hold := open[0]
			open = open[1:]
			if draw >= 5 {
				return new(must(ledger.NewResolve(n.newID(), ledger.ResolveTerms{Hold: hold, Action: ledger.Post, Memo: make([]byte, 32)}))).Append(body)
			}
			return body
		case draw < 30 || len(open) < openHolds:
			hold := n.transaction(1+n.rng.IntN(3), n.log.head.Time+int64(7*time.Second)+n.rng.Int64N(5e6))
			open = append(open, hold.ID)
			return hold.Append(body)
		case draw < 50:
			return new(n.transaction(1+n.rng.IntN(3), 0)).Append(body)
		}
		op := transfer(n.rng.Uint64N(10_000), n.account(), n.account())
		op.ID, op.Memo = n.newID(), make([]byte, 32)
		return op.Append(body)
	}
	n.measure(b, 7*openHolds, 1, next)
	b.Run("steady", func(b *testing.B) {
		pprof.Do(b.Context(), pprof.Labels("phase", "steady"), func(context.Context) { n.measure(b, b.N, 1, next) })
	})
}
