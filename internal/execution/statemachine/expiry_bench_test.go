package statemachine

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// BenchmarkExpiringLog reports what each lane spends on a new transfer, on a real disk, once two thirds of
// nine million transfers have expired. The index has one byte of memory for each of those. Run it with -benchtime=3000000x.
func BenchmarkExpiringLog(b *testing.B) {
	const accounts, before, batch = 100_000, 9_000_000, 250
	for _, ids := range []string{"dated", "random", "random-without-expiry"} {
		options := Options{}
		options.Index.MemoryBytes = before
		n := &bench{Machine: open(b, must(vfs.OS(b.TempDir())), options), rng: rand.New(rand.NewPCG(1, 2))}
		n.log.version, n.log.head.Time = ThisRelease().Versions().Newest, 1.8e18
		settings := Settings{SegmentBytes: 4 << 20, CheckpointBytes: 16 << 20, ChunkBytes: 256 << 10, RetainBytes: 150 << 20}
		if ids == "random-without-expiry" {
			settings.RetainBytes = 0
		}
		applyAll(b, n.Machine, n.log.next(vsr.KindFounding, settings.Encode()))
		openings := make([]ledger.Op, accounts)
		for i := range openings {
			openings[i] = opening(uint64(i))
		}
		applyAll(b, n.Machine, n.log.operations(openings...))
		run := func(count int) (spent [3]time.Duration) {
			for ; count > 0; count -= 40 * batch {
				entries := make([]*vsr.Entry, 40)
				for i := range entries {
					entries[i] = n.timedEntry(batch, accounts, ids == "dated")
				}
				n.run(b, entries, &spent)
			}
			return spent
		}
		run(before)
		b.Run(ids, func(b *testing.B) {
			was, spent := n.IndexStats(), run(b.N)
			for i, unit := range []string{"prefetch-ns/op", "ns/op", "background-ns/op"} {
				b.ReportMetric(float64(spent[i])/float64(b.N), unit)
			}
			b.ReportMetric(float64(n.IndexStats().Reads-was.Reads)/float64(b.N), "reads/op")
		})
	}
}

// timedEntry returns new transfers, which come at 120,000 a second.
func (n *bench) timedEntry(size int, accounts uint64, dated bool) *vsr.Entry {
	elapsed := time.Second * time.Duration(size) / 120_000
	n.log.head.Time, n.log.head.Age = n.log.head.Time+int64(elapsed), n.log.head.Age+elapsed
	var body []byte
	for range size {
		op := transfer(1, n.rng.Uint64N(accounts), n.rng.Uint64N(accounts))
		op.Memo = make([]byte, 32)
		high := n.rng.Uint64()&^0xf000 | 0x4000
		if dated {
			high = uint64(n.log.head.Time/1e6)<<16 | 0x7000
		}
		op.ID = ledger.ID(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, high), n.rng.Uint64()>>2|1<<63))
		body = op.Append(body)
	}
	return n.log.next(vsr.KindOperations, n.Shorten(body))
}
