package ledger

import (
	"runtime"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// A replica votes only once all its accounts are in memory. This test counts the bytes, and does not time them.
func TestTenMillionAccountsLoadWithinTenSecondsOnSlowMemory(t *testing.T) {
	knownbug.Open(t, "promise-restart-outlasts-p5-on-slow-memory")
	const (
		scale      = 8 // a power of two, so that the table is as full as at full size
		count      = 10_000_000 / scale
		timePerMiB = 19 * time.Millisecond // in the slowest failed run, opening took 16.7 s for about 886 MiB
	)
	s := populated(count).Snapshot()
	attributes, balances := s.AppendAttributes(nil, 0, count), s.AppendBalances(nil, 0, count)
	before := liveBytes()
	restored, err := restore(count, attributes, balances)
	if err != nil {
		t.Fatal(err)
	}
	mebibytes := (liveBytes() - before) * scale >> 20
	runtime.KeepAlive([]any{s, attributes, balances, restored})
	if took := time.Duration(mebibytes) * timePerMiB; took > 10*time.Second {
		t.Errorf("ten million accounts need %d MiB of fresh memory, which takes %v", mebibytes, took)
	}
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
