package archiver

import (
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/archive/restore"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/seaweed"
)

var (
	benchStreams  = flag.Int("streams", BacklogStreams, "how many blobs of a backlog BenchmarkArchive uploads side by side")
	benchAccounts = flag.Int("accounts", 200_000, "the size of BenchmarkArchive: ten million accounts make an archive of about 5 GB")
	benchDistant  = flag.Bool("distant", false, "BenchmarkArchive uses SeaweedFS, and restores through a proxy that adds 100 ms and fails one request in twenty")
)

// BenchmarkArchive uploads a log to a directory, unpaced and with verification, and restores that log.
// For each account the snapshot has six transfers, and the restore redoes 0.6 more.
func BenchmarkArchive(b *testing.B) {
	f := &fixture{TB: b, streams: *benchStreams}
	newDisk := func(dir string) vfs.FS {
		f.must(os.RemoveAll(dir))
		disk, err := vfs.OS(dir)
		f.must(err)
		return disk
	}
	settings := statemachine.DefaultSettings()
	settings.Archive.URL = "file://" + b.TempDir()
	restoreFrom := settings.Archive.URL
	if *benchDistant {
		service := seaweed.Start(b)
		settings.Archive.URL, restoreFrom = service.URL, service.Behind(b, 100*time.Millisecond, 20)
	}
	objects, err := bucket.Open(settings.Archive.URL)
	f.must(err)
	f.machine, err = statemachine.Open(newDisk(b.TempDir()), statemachine.Options{})
	f.must(err)
	f.found(settings)
	f.fill(*benchAccounts, func(n int) ledger.Op {
		return ledger.Op{Kind: ledger.OpenAccount, ID: numbered(n), Currency: ledger.Currency{'E', 'U', 'R'}, Overdraft: ledger.Unlimited}
	})
	f.fill(6**benchAccounts, anyTransfer)

	b.ResetTimer()
	f.must(f.catchUpTo(objects))
	uploadTime := b.Elapsed()
	plan := func() *restore.Plan {
		found, err := archive.Archive{Bucket: objects, Log: vsr.LogID{7}}.TakeInventory(b.Context())
		f.must(err)
		plan, err := restore.NewPlan(b.Context(), found, archive.Target{}, math.MaxInt64)
		f.must(err)
		return plan
	}
	uploaded := plan().Bytes()
	f.fill(*benchAccounts*6/10, anyTransfer)
	f.must(f.catchUpTo(objects))
	f.must(f.machine.Close())
	f.machine = nil

	objects, err = bucket.Open(restoreFrom)
	f.must(err)
	began := time.Now()
	p, dir := plan(), b.TempDir()
	planTime := time.Since(began)
	for b.Loop() {
		b.StopTimer()
		disk := newDisk(dir)
		b.StartTimer()
		f.must(p.Run(b.Context(), disk, restore.Options{Log: vsr.LogID{8}, Advanced: func(int64) {}}))
	}
	b.ReportMetric(float64(p.Bytes())/1e6, "MB")
	b.ReportMetric(planTime.Seconds(), "plan-s")
	b.ReportMetric(float64(p.Target-p.From), "redone")
	b.ReportMetric(float64(uploaded)/1e6/uploadTime.Seconds(), "upload-MB/s")
	b.ReportMetric(float64(p.Bytes())*float64(b.N)/1e6/b.Elapsed().Seconds(), "restore-MB/s")
}

func numbered(n int) (id ledger.ID) {
	binary.BigEndian.PutUint64(id[8:], uint64(n+1)*0x9e3779b97f4a7c15)
	return id
}

func anyTransfer(n int) ledger.Op {
	op := ledger.Op{Kind: ledger.Transfer, Debit: numbered(rand.N(*benchAccounts)), Credit: numbered(rand.N(*benchAccounts)), Amount: 1 + rand.Int64N(1e5), Memo: make([]byte, 32)}
	binary.BigEndian.PutUint64(op.ID[:], uint64(firstEntry.UnixMilli()+int64(n/120))<<16|0x7000)
	binary.BigEndian.PutUint64(op.ID[8:], rand.Uint64()>>2|1<<63)
	return op
}

// fill executes some operations, and then a checkpoint.
func (f *fixture) fill(count int, opOf func(n int) ledger.Op) {
	for n := 0; n < count; {
		var body []byte
		for end := min(n+4096, count); n < end; n++ {
			op := opOf(n)
			body = op.Append(body)
		}
		f.execute(vsr.Entry{Kind: vsr.KindOperations}, body)
	}
	f.execute(vsr.Entry{Kind: vsr.KindCheckpoint}, nil)
}
