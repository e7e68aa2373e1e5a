package statemachine

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// BenchmarkParty compares a party's transfers with a writer's, in turns on one store, from the request to its receipts.
// The party owns every account. Run it with -benchtime=4000000x.
func BenchmarkParty(b *testing.B) {
	n := newBenchAt(b, 7)
	ops := make([]ledger.Op, 10_000)
	for first := 0; first < benchAccounts; first += len(ops) {
		for i := range ops {
			id := ledger.ID{0: 0xa5}
			binary.BigEndian.PutUint64(id[8:], uint64(first+i))
			ops[i] = must(ledger.NewAssign(id, ledger.AssignTerms{Account: opening(uint64(first + i)).ID, Party: 7}))
		}
		applyAll(b, n.Machine, n.log.operations(ops...))
	}
	settle(b, n.Machine)
	for _, c := range []struct {
		name    string
		size    int
		uniform bool
	}{{"batch=100/skewed", 100, false}, {"batch=100/uniform", 100, true}, {"batch=1/skewed", 1, false}} {
		b.Run(c.name, func(b *testing.B) {
			n.uniform = c.uniform
			var spent [2][3]time.Duration
			var shortening [2]time.Duration
			for count := 0; count < b.N; count += 10_000 {
				turn := count / 10_000 % 2
				writer := ledger.Writer{Name: "bank", Party: ledger.Party(7 * turn)}
				entries := make([]*vsr.Entry, 10_000/c.size)
				for i := range entries {
					body := n.transfers(c.size, true)
					request, began := must(ledger.ParseRequest(body, ledger.ChecksumOf(body), writer)), time.Now()
					short := n.ShortenRequest(request, n.Sign(writer, n.Last()))
					shortening[turn] += time.Since(began)
					entries[i] = n.log.next(vsr.KindOperations, short.Ops)
				}
				n.run(b, entries, &spent[turn])
			}
			b.ReportMetric(2*float64(spent[0][1])/float64(b.N), "ns/op")
			b.ReportMetric(float64(spent[1][1])/float64(spent[0][1]), "party/writer-in-apply")
			b.ReportMetric(float64(spent[1][0]+spent[1][1]+shortening[1])/float64(spent[0][0]+spent[0][1]+shortening[0]), "party/writer-in-all")
		})
	}
}
