package statemachine

import (
	"encoding/binary"
	"errors"
	"flag"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

var (
	manyAccounts    = flag.Uint64("accounts", 10_000_000, "how many accounts BenchmarkManyAccounts opens")
	manyCheckpoints = flag.Int("checkpoints", 3, "how many checkpoints BenchmarkManyAccounts writes; 32 give the longest chain of deltas")
	manySkewed      = flag.Bool("skewed", false, "make BenchmarkManyAccounts choose accounts by Zipf 1.1, and not uniformly")
)

// A wideBench is one store on a real disk. Its ids are UUIDv7, and it retains little history.
type wideBench struct {
	*Machine
	log  chain
	rng  *rand.Rand
	zipf *rand.Zipf
	next uint64 // the number of the next operation
}

func timedID(n uint64) (id ledger.ID) {
	binary.BigEndian.PutUint64(id[:], (1.8e12+n/1000)<<16|0x7000)
	binary.BigEndian.PutUint64(id[8:], n*0x9e3779b97f4a7c15>>2|1<<63)
	return id
}

func (w *wideBench) account() ledger.ID {
	if *manySkewed {
		return timedID(w.zipf.Uint64() * 2654435761 % *manyAccounts)
	}
	return timedID(w.rng.Uint64N(*manyAccounts))
}

// openAccounts puts the accounts straight into memory, as if the records of their openings had expired.
func (w *wideBench) openAccounts(b *testing.B) {
	count, team := int(*manyAccounts), work.Scheduler(nil).Team(true)
	r, errs := ledger.NewRestorer(count, team), make([]error, team.Size)
	r.Grow(count)
	team.Parallel("", (count-1)/defaults.PartRows+1, func(worker, part int) {
		skip := part * defaults.PartRows
		rows := min(defaults.PartRows, count-skip)
		attributes := make([]byte, 0, rows*ledger.MaxAttributesBytes)
		for i := range rows {
			id := timedID(uint64(skip + i))
			attributes = append(append(attributes, id[:]...), "EUR\x00"...) // with an unlimited overdraft
		}
		errs[worker] = errors.Join(errs[worker], r.AddAttributes(attributes, skip, rows), r.AddBalances(make([]byte, rows), skip, rows))
	})
	check(b, errors.Join(errs...))
	w.state.accounts, w.next = must(r.Finish()), *manyAccounts
	w.publish()
}

// execute runs count operations, at a million to each second of the log's time.
func (w *wideBench) execute(b *testing.B, count uint64, draw func() ledger.Op) {
	ops := make([]ledger.Op, 10_000)
	for end := w.next + count; w.next < end; {
		ops = ops[:min(uint64(len(ops)), end-w.next)]
		for i := range ops {
			ops[i] = draw()
			ops[i].ID = timedID(w.next)
			w.next++
		}
		w.log.head.Age = time.Duration(w.next) * time.Microsecond
		w.log.head.Time = 1.8e18 + int64(w.log.head.Age)
		applyAll(b, w.Machine, w.log.operations(ops...))
	}
}

// checkpoint executes nearly a default interval of transfers, and then times a checkpoint.
func (w *wideBench) checkpoint(b *testing.B) (pause, took time.Duration, bytes int64) {
	w.execute(b, 3_000_000, func() ledger.Op {
		return ledger.Op{Kind: ledger.Transfer, Debit: w.account(), Credit: w.account(), Amount: 1 + w.rng.Int64N(1_000_000)}
	})
	before, began := w.store.Newest().StateBlobs, time.Now()
	if done, _, err := w.Apply([]*vsr.Entry{w.log.next(vsr.KindCheckpoint, nil)}, false); done != 1 {
		b.Fatal("Apply waits: ", err)
	}
	pause = time.Since(began)
	for w.State().Checkpointing {
		check(b, w.Flush())
	}
	took = time.Since(began)
	for _, ref := range w.store.Newest().StateBlobs {
		if !slices.Contains(before, ref) {
			bytes += ref.Size
		}
	}
	settle(b, w.Machine)
	return pause, took, bytes
}

// BenchmarkManyAccounts times the checkpoints and the restart of a large store. Run it with -benchtime=1x.
// With -accounts=500000000 it needs 45 GB of memory and 25 GB of disk.
func BenchmarkManyAccounts(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(10))
	fs, settings := must(vfs.OS(b.TempDir())), DefaultSettings()
	settings.MaxAccounts, settings.RetainBytes = int64(*manyAccounts), 512<<20
	w := &wideBench{Machine: must(Open(fs, Options{})), log: chain{version: 5}, rng: rand.New(rand.NewPCG(1, 2))}
	w.zipf = rand.NewZipf(w.rng, 1.1, 1, *manyAccounts-1)
	began := time.Now()
	applyAll(b, w.Machine, w.log.next(vsr.KindFounding, settings.Encode()))
	w.openAccounts(b)
	applyAll(b, w.Machine, w.log.next(vsr.KindCheckpoint, nil))
	b.ReportMetric(time.Since(began).Seconds(), "set-up-s")

	var pauses, times []time.Duration
	var bytes int64
	for range *manyCheckpoints {
		pause, took, written := w.checkpoint(b)
		pauses, times, bytes = append(pauses, pause), append(times, took), max(bytes, written)
	}
	slices.Sort(times)
	b.ReportMetric(slices.Max(pauses).Seconds()*1000, "worst-pause-ms")
	b.ReportMetric(times[len(times)/2].Seconds(), "median-checkpoint-s")
	b.ReportMetric(slices.Max(times).Seconds(), "worst-checkpoint-s")
	b.ReportMetric(float64(bytes)/1e6, "checkpoint-MB")

	hash := w.state.accounts.Hash()
	check(b, w.Close())
	w.Machine = nil
	debug.FreeOSMemory() // so that loading takes its page faults, as in a new process
	began = time.Now()
	w.Machine = open(b, fs, Options{})
	b.ReportMetric(time.Since(began).Seconds(), "load-s")
	if w.state.accounts.Hash() != hash {
		b.Fatal("the restart has loaded other accounts")
	}
}
