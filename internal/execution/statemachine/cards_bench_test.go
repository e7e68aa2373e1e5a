package statemachine

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// BenchmarkCards compares the operations of a card with the nearest older ones, while a million holds are open.
// A hold's figure includes the operation that ends it. Run it with -benchtime=1000000x.
func BenchmarkCards(b *testing.B) {
	n := newBenchAt(b, 7)
	newHold := func() ledger.Op { return n.transaction(1, int64(time.Hour)+int64(n.count)*4000) }
	var open []ledger.ID
	n.measure(b, 1_000_000, 1, func(body []byte) []byte {
		hold := newHold()
		open = append(open, hold.ID)
		return hold.Append(body)
	})
	run := func(name string, next func([]byte) []byte) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			n.measure(b, b.N, 1, next)
		})
	}
	replace := func(end func(hold ledger.ID) ledger.Op) func([]byte) []byte {
		return func(body []byte) []byte {
			hold, chosen := newHold(), &open[n.rng.IntN(len(open))]
			ending := end(*chosen)
			*chosen = hold.ID
			return ending.Append(hold.Append(body))
		}
	}
	adjust := func(hold ledger.ID, finish bool) ledger.Op {
		return must(ledger.NewAdjust(n.newID(), ledger.AdjustTerms{Hold: hold, Changes: []ledger.Change{{Reserve: 2, Capture: 1}}, Finish: finish}))
	}
	run("hold-and-post", replace(func(hold ledger.ID) ledger.Op {
		return must(ledger.NewResolve(n.newID(), ledger.ResolveTerms{Hold: hold, Action: ledger.Post}))
	}))
	run("hold-and-finish", replace(func(hold ledger.ID) ledger.Op { return adjust(hold, true) }))
	run("adjust", func(body []byte) []byte { return new(adjust(open[n.rng.IntN(len(open))], false)).Append(body) })
	run("transaction", func(body []byte) []byte { return new(n.transaction(1, 0)).Append(body) })
	guarded := func(guard func(*ledger.TransactionTerms) ledger.Guard) func([]byte) []byte {
		return func(body []byte) []byte {
			terms := new(n.transaction(1, 0)).Transaction()
			g := guard(&terms)
			return new(must(ledger.NewGuarded(n.newID(), terms, g))).Append(body)
		}
	}
	run("condition", guarded(func(t *ledger.TransactionTerms) ledger.Guard {
		return ledger.Guard{Conditions: []ledger.Condition{{Account: t.Legs[0].Debit, Value: ledger.UnheldValue, AtMost: ledger.Bound{Set: true, Limit: 1 << 60}}}}
	}))
	run("sweep", guarded(func(t *ledger.TransactionTerms) ledger.Guard {
		leg := t.Legs[0]
		t.Legs = nil
		return ledger.Guard{Sweep: ledger.Sweep{Debit: leg.Debit, Credit: leg.Credit, Keep: -1000}}
	}))
}

// BenchmarkPartyFeed scans, for a party, others' holds and their posts. At version 7 each post costs a look-up of its hold.
func BenchmarkPartyFeed(b *testing.B) {
	for _, version := range []vsr.Version{7, 8} {
		b.Run(fmt.Sprint("version-", version), func(b *testing.B) {
			n := newBenchAt(b, version)
			from, open := n.Last()+1, make([]ledger.ID, 10_000)
			n.measure(b, 500_000, 1, func(body []byte) []byte {
				hold, chosen := n.transaction(1, int64(time.Hour)+int64(n.count)*4000), &open[n.rng.IntN(len(open))]
				body = hold.Append(body)
				if *chosen != (ledger.ID{}) {
					body = new(must(ledger.NewResolve(n.newID(), ledger.ResolveTerms{Hold: *chosen, Action: ledger.Post}))).Append(body)
				}
				*chosen = hold.ID
				return body
			})
			for b.Loop() {
				for next, err := from, error(nil); next <= n.Last(); check(b, err) {
					_, next, err = n.RecordsOf(ledger.Selection{Viewer: 7}, next, n.Last(), 1<<20)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(n.Last()-from), "ns/record")
		})
	}
}
