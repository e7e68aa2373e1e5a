package statemachine

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// BenchmarkParty compares a party's transfers with a writer's, in turns on one store, from the request to its receipts.
// It reports the median ratio of two adjacent turns, which other work on the machine hardly moves. The party owns every account.
// Run it with -benchtime=4000000x.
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
			var inApply, inAll []float64 // the ratio for each pair of turns
			var total time.Duration
			for pair := 0; pair*2*turnOps < b.N; pair++ {
				var apply, all [2]time.Duration
				for _, turn := range []int{pair % 2, 1 - pair%2} {
					apply[turn], all[turn] = n.timeTurn(b, ledger.Writer{Name: "bank", Party: ledger.Party(7 * turn)}, c.size)
				}
				total += apply[0]
				inApply, inAll = append(inApply, float64(apply[1])/float64(apply[0])), append(inAll, float64(all[1])/float64(all[0]))
			}
			b.ReportMetric(float64(total)/float64(len(inApply)*turnOps), "ns/op")
			b.ReportMetric(slices.Sorted(slices.Values(inApply))[len(inApply)/2], "party/writer-in-apply")
			b.ReportMetric(slices.Sorted(slices.Values(inAll))[len(inAll)/2], "party/writer-in-all")
		})
	}
}

const turnOps = 10_000

// timeTurn returns the time of a writer's transfers in Apply, and in all lanes from the gateway to the receipts.
func (n *bench) timeTurn(b *testing.B, writer ledger.Writer, batch int) (apply, all time.Duration) {
	entries := make([]*vsr.Entry, turnOps/batch)
	for i := range entries {
		body := n.transfers(batch, true)
		request, began := must(ledger.ParseRequest(body, ledger.ChecksumOf(body), writer)), time.Now()
		short := n.ShortenRequest(request, n.Sign(writer, n.Last()))
		all += time.Since(began)
		entries[i] = n.log.next(vsr.KindOperations, short.Ops)
	}
	var spent [3]time.Duration
	n.run(b, entries, &spent)
	return spent[1], all + spent[0] + spent[1]
}
