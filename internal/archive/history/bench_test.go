package history

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// BenchmarkLists makes the lists of levels 0 and 1 for transfers among two million accounts, and reads those transfers.
func BenchmarkLists(b *testing.B) {
	const accounts, transfers, batch = 1 << 21, 1 << 21, 4096
	r := rand.New(rand.NewPCG(1, 1))
	name := func(n uint64) (id ledger.ID) {
		binary.BigEndian.PutUint64(id[8:], n%accounts+1)
		return id
	}
	for shape, draw := range map[string]func() uint64{"uniform": r.Uint64, "skewed": rand.NewZipf(r, 1.1, 1, accounts-1).Uint64} {
		b.Run(shape, func(b *testing.B) {
			disk, err := vfs.OS(b.TempDir())
			if err != nil {
				b.Fatal(err)
			}
			s := newStore(b, disk, statemachine.Options{MemoryBytes: 1 << 20}, statemachine.DefaultSettings())
			for n := uint64(0); n < accounts+transfers; {
				var body []byte
				for end := n + batch; n < end; n++ {
					op := ledger.Op{Kind: ledger.OpenAccount, ID: name(n), Currency: ledger.Currency{'E', 'U', 'R'}, Overdraft: ledger.Unlimited}
					if n >= accounts {
						op = ledger.Op{Kind: ledger.Transfer, ID: datedID(s.now, r.Uint64()), Debit: name(draw() * 7919), Credit: name(draw() * 7919), Amount: 1 + r.Int64N(1e5), Memo: make([]byte, 32)}
					}
					body = op.Append(body)
				}
				s.apply(vsr.Entry{Kind: vsr.KindOperations}, body, time.Millisecond)
			}
			s.apply(vsr.Entry{Kind: vsr.KindCheckpoint}, nil, 1)
			wanted := postings.Range{First: accounts + 1, Last: accounts + transfers}
			b.Run("list", func(b *testing.B) {
				for b.Loop() {
					s.must(postings.Delete(disk))
					s.lists = postings.NewIndex(disk, postings.Geometry{}, nil)
					for worked := true; worked; s.must(err) {
						worked, err = s.lists.Step(s.view(), postings.Limits{Wanted: wanted, RoomBytes: math.MaxInt64, Build: true})
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N)/transfers, "ns/transfer")
				b.ReportMetric(float64(s.lists.Bytes())/transfers, "bytes/transfer")
			})
			b.Run("statement", func(b *testing.B) {
				var page *Statement
				for b.Loop() {
					page = NewStatement(s.anchor(name(200*7919)), AtPosition(wanted.First), Point{}, PageLimits{1000, 1 << 20})
					s.must(finish(page.Step, s.view))
				}
				b.ReportMetric(float64(len(page.Lines)), "lines")
			})
			b.Run("scan", func(b *testing.B) {
				for b.Loop() {
					_, err := accountReader{View: s.view(), account: 1}.sum(piece{Range: wanted})
					s.must(err)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N)/transfers, "ns/transfer")
			})
		})
	}
}
