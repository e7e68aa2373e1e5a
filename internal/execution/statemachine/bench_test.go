package statemachine

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

const benchAccounts = 10_000_000

// A bench is a store on a real disk with ten million accounts, and a load like a
// clearing house's: skewed accounts, 32-byte memos and 1% retries.
type bench struct {
	*Machine
	fs     vfs.FS
	log    chain
	rng    *rand.Rand
	zipf   *rand.Zipf
	recent [1 << 16]ledger.Op
	count  uint64

	uniform bool // no account is busier than another
}

func newBench(b *testing.B) *bench { return newBenchAt(b, 0) }

func newBenchAt(b *testing.B, version vsr.Version) *bench {
	fs := must(vfs.OS(b.TempDir()))
	n := &bench{Machine: open(b, fs, Options{}), fs: fs, log: chain{version: version}, rng: rand.New(rand.NewPCG(1, 2))}
	n.zipf = rand.NewZipf(n.rng, 1.1, 1, benchAccounts-1)
	applyAll(b, n.Machine, n.log.next(vsr.KindFounding, DefaultSettings().Encode()))
	ops := make([]ledger.Op, 10_000)
	for first := 0; first < benchAccounts; first += len(ops) {
		for i := range ops {
			ops[i] = opening(uint64(first + i))
		}
		applyAll(b, n.Machine, n.log.operations(ops...))
	}
	applyAll(b, n.Machine, n.log.next(vsr.KindCheckpoint, nil))
	check(b, n.Close())
	n.Machine = open(b, n.fs, Options{})
	settle(b, n.Machine)
	return n
}

func (n *bench) account() uint64 {
	if n.uniform {
		return n.rng.Uint64N(benchAccounts)
	}
	return n.zipf.Uint64() * 2654435761 % benchAccounts
}

func (n *bench) entry(size int, timed bool) *vsr.Entry {
	return n.log.next(vsr.KindOperations, n.Shorten(n.transfers(size, timed)))
}

// transfers returns a request in long form.
func (n *bench) transfers(size int, timed bool) []byte {
	ops, memo := make([]ledger.Op, size), make([]byte, 32)
	for i := range ops {
		ops[i] = n.recent[n.rng.IntN(len(n.recent))]
		if ops[i].Kind != 0 && n.rng.IntN(100) == 0 {
			continue
		}
		op := transfer(n.rng.Uint64N(10_000), n.account(), n.account())
		binary.BigEndian.PutUint64(op.ID[:], n.rng.Uint64()&^0xf000)
		binary.BigEndian.PutUint64(op.ID[8:], n.rng.Uint64()>>2|1<<63)
		n.count++
		if timed {
			binary.BigEndian.PutUint64(op.ID[:], (1.8e12+n.count/1000)<<16|0x7000)
		}
		op.Memo = memo
		ops[i], n.recent[n.count%uint64(len(n.recent))] = op, op
	}
	var body []byte
	for i := range ops {
		body = ops[i].Append(body)
	}
	return body
}

// BenchmarkApply reports the time that each lane spends on an operation; ns/op is
// that of Apply, the serial path. Run it with -benchtime=6000000x.
func BenchmarkApply(b *testing.B) {
	n := newBenchAt(b, 7)
	for _, size := range []int{4000, 100, 10} {
		for _, ids := range []string{"timed", "random"} {
			b.Run(fmt.Sprintf("batch=%d/ids=%s", size, ids), func(b *testing.B) {
				var spent [3]time.Duration
				count := 0
				for ; count < b.N; count += 20_000 {
					entries := make([]*vsr.Entry, 20_000/size)
					for i := range entries {
						entries[i] = n.entry(size, ids == "timed")
					}
					n.run(b, entries, &spent)
				}
				for i, unit := range []string{"prefetch-ns/op", "ns/op", "background-ns/op"} {
					b.ReportMetric(float64(spent[i])/float64(count), unit)
				}
			})
		}
	}
}

// BenchmarkBacklog times Apply as a replica calls it when it is behind, and when it replays its log.
func BenchmarkBacklog(b *testing.B) {
	const entryOps = 500
	n := newBenchAt(b, 7)
	for _, callOps := range []int{8000, 32_000} {
		b.Run(fmt.Sprint("call=", callOps), func(b *testing.B) {
			var spent time.Duration
			count, perCall := 0, callOps/entryOps
			for ; count < b.N; count += 10 * callOps {
				entries := make([]*vsr.Entry, 10*perCall)
				for i := range entries {
					entries[i] = n.entry(entryOps, true)
				}
				for ; len(entries) > 0; entries = entries[perCall:] {
					n.QueuePrefetch(entries[:min(2*perCall, len(entries))])
					check(b, n.Prefetch())
					start := time.Now()
					if done, _, err := n.Apply(entries[:perCall], true); done != perCall {
						b.Fatal("Apply waits: ", err)
					}
					spent += time.Since(start)
				}
				settle(b, n.Machine)
			}
			b.ReportMetric(float64(spent)/float64(count), "ns/op")
		})
	}
}

// run prefetches each entry while the two before it are still to be executed.
func (n *bench) run(b *testing.B, entries []*vsr.Entry, spent *[3]time.Duration) {
	last := time.Now()
	lap := func(lane int) {
		now := time.Now()
		spent[lane], last = spent[lane]+now.Sub(last), now
	}
	for i := range entries {
		n.QueuePrefetch(entries[i:min(i+3, len(entries))])
		if err := n.Prefetch(); err != nil {
			b.Fatal(err)
		}
		lap(0)
		if done, _, err := n.Apply(entries[i:i+1], true); done != 1 {
			b.Fatal("Apply waits: ", err)
		}
		lap(1)
	}
	settle(b, n.Machine)
	lap(2)
}

func BenchmarkRestart(b *testing.B) {
	n := newBench(b)
	for b.Loop() {
		check(b, must(Open(n.fs, Options{})).Close())
	}
}

func BenchmarkRead(b *testing.B) {
	n := newBench(b)
	var ids []ledger.ID
	for range 2000 {
		applyAll(b, n.Machine, n.entry(4000, false))
		ids = append(ids, n.recent[n.count%uint64(len(n.recent))].ID)
	}
	b.Run("lookup", func(b *testing.B) {
		for b.Loop() {
			if found, _, err := n.Lookup(ids[n.rng.IntN(len(ids)/2):][:1]); err != nil || found[0] == nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("tail", func(b *testing.B) {
		for count := 0; count < b.N; {
			count += len(must(n.Records(ledger.Position(benchAccounts+count%7_000_000), 256<<10)))
		}
	})
}

// BenchmarkIndexCopied reads a segment from the disk and indexes it, as a rebuild does.
func BenchmarkIndexCopied(b *testing.B) {
	n := newBench(b)
	for i := range 2000 {
		applyAll(b, n.Machine, n.entry(1000, i%2 == 0))
	}
	last := written(n.Machine)[len(written(n.Machine))-1]
	index := n.store.Index()
	b.ReportAllocs()
	for first := uint64(1 << 40); b.Loop(); first += uint64(last.Count) {
		check(b, index.ScanSegment(first, last.Count, func(take func([][16]byte)) error {
			return segment.ScanIDs(n.store.Blobs().Stream(last.Ref), last.Span, format.DecodeIDs, take)
		}))
		for index.Expire(first); index.Due(); {
			check(b, index.Work())
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*last.Count), "ns/id")
}

// BenchmarkAbsence searches for unused ids, as a look-up does, and as the renewal of a horizon does.
func BenchmarkAbsence(b *testing.B) {
	const batchIDs = 100
	n := newBench(b)
	settings := n.State().Settings
	settings.Version++
	settings.RetainBytes = 1 << 40
	applyAll(b, n.Machine, n.log.next(vsr.KindSettings, settings.Encode()))
	for range 500 {
		applyAll(b, n.Machine, n.entry(4000, false))
	}
	ids := make([]ledger.ID, batchIDs)
	unused := func() (ops []byte) {
		for i := range ids {
			op := transfer(n.rng.Uint64()>>2, 0, 1)
			ids[i], ops = op.ID, op.Append(ops)
		}
		return ops
	}
	run := func(name string, search func(ops []byte)) {
		b.Run(name, func(b *testing.B) {
			var spent time.Duration
			for b.Loop() {
				ops, start := unused(), time.Now()
				search(ops)
				spent += time.Since(start)
			}
			b.ReportMetric(float64(spent)/float64(b.N*batchIDs), "ns/id")
		})
	}
	run("lookup", func([]byte) { _, _, _ = n.Lookup(ids) })
}
