package endtoend

import (
	"flag"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/load"
	"github.com/ledgerlog/ledgerlog/internal/load/recording"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

var (
	labRank    = flag.Uint64("lab-rank", 17_000, "the rank of the first account to read, by popularity")
	labCluster = flag.String("lab-cluster", "", "a replica's cluster file in the work directory of a running lab")
)

// BenchmarkFirstPage reads the first 1,000 lines of accounts that have 1,000 to 2,000 in 20 GB of the lab's reference load.
// It reads each account twice. The lab writes history past the page cache, so the first read is from the disk.
func BenchmarkFirstPage(b *testing.B) {
	if *labCluster == "" {
		b.Skip("this needs -lab-cluster")
	}
	file, err := config.Load(*labCluster)
	c := &testcluster.Cluster{TB: b, Config: file}
	c.Must(err)
	script, rank := recording.NewScript(load.Harborline().Shape), *labRank
	ledger := c.Client(client.Options{Addresses: file.ClientAddresses()[:1]})
	nextAccount := func() (account client.ID) {
		rank += 7
		opening := script.AccountOfRank(rank) + 1
		c.Must(ledger.ReadLog(b.Context(), client.LogQuery{From: opening, Through: opening}, func(page client.LogPage) error {
			account = page.Records[0].Op.ID
			return nil
		}))
		return account
	}
	ways := map[string]func(client.ID) int{"go": func(account client.ID) (lines int) {
		_ = ledger.Statement(b.Context(), client.StatementQuery{Account: account}, func(page client.StatementPage) error {
			lines = len(page.Lines)
			return errFirstPage
		})
		return lines
	}}
	for name, encoding := range encodings {
		s := stockClient(c, 0, "read", encoding)
		ways[name] = func(account client.ID) int {
			page, err := s.Statement(b.Context(), connect.NewRequest(&pb.StatementRequest{Account: account.String()}))
			c.Must(err)
			return len(page.Msg.Lines)
		}
	}
	for _, name := range []string{"go", "grpc", "json"} {
		b.Run(name, func(b *testing.B) {
			times := map[string][]float64{}
			for b.Loop() {
				account := nextAccount()
				for _, read := range []string{"cold", "warm"} {
					time.Sleep(10 * time.Millisecond) // for the last page's turn to end
					began := time.Now()
					if lines := ways[name](account); lines != 1000 {
						b.Fatalf("the account of rank %d has a page of %d lines", rank, lines)
					}
					times[read] = append(times[read], time.Since(began).Seconds()*1e3)
				}
			}
			for read, list := range times {
				slices.Sort(list)
				b.ReportMetric(list[len(list)/2], read+"-p50-ms")
				b.ReportMetric(list[len(list)-1], read+"-max-ms")
			}
		})
	}
}
