package ledger

import (
	"fmt"
	"runtime"
	"testing"
	"time"
)

// BenchmarkMemory reports the live heap for each account, and then for each of a quarter as many holds with memos of 32 bytes.
// A hold's figure includes its accounts' standings. Run it with -benchtime=1x.
func BenchmarkMemory(b *testing.B) {
	heap := func() float64 {
		time.Sleep(50 * time.Millisecond) // for the blocks that are allocated ahead
		runtime.GC()
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	for _, count := range []int{30_000, 100_000, 300_000, 600_000, 1_000_000, 1_500_000, 3_000_000, 10_000_000} {
		b.Run(fmt.Sprint("accounts=", count), func(b *testing.B) {
			empty, a, c := heap(), NewAccounts(), Unbounded()
			a.ForgetHeapOrder()
			for n := 1; n <= count; n++ {
				a.Execute(&Op{Kind: OpenAccount, ID: numbered(n), Currency: Currency{'E', 'U', 'R'}, Overdraft: Unlimited}, new(Resolved), c)
			}
			opened := heap()
			for n := range count / 4 {
				c.Position++
				terms := TransactionTerms{Expires: 1.8e18, Memo: make([]byte, 32), Legs: []Leg{leg(4*n+1, 4*n+2, 1000)}}
				a.Execute(valid(NewTransaction(numbered(count+1+n), terms)), new(Resolved), c)
			}
			b.ReportMetric((opened-empty)/float64(count), "B/account")
			b.ReportMetric((heap()-opened)/float64(a.OpenHolds()), "B/hold")
			runtime.KeepAlive(a)
		})
	}
}
