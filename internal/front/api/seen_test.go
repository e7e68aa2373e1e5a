package api

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// slowHistory is a replica whose disk takes 10 ms to read a record's time.
type slowHistory struct{ *apitest.Replica }

func (r slowHistory) TimeAt(at ledger.Position) (int64, error) {
	time.Sleep(10 * time.Millisecond)
	return r.Replica.TimeAt(at)
}

// The crowd's checks need the disk for 10 s, and they stay within the quota of memory.
func TestOneCertificatesChecksOfWhatItHasSeenHoldUpNoOthers(t *testing.T) {
	const crowdChecks = 8000
	synctest.Test(t, func(t *testing.T) {
		log, op := apitest.NewLog(1), ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{1}, Debit: ledger.ID{2}, Credit: ledger.ID{3}, Amount: 1}
		first := log.Commit(op.Append(nil))[0]
		seen := &pb.Seen{Position: 1, RecordPosition: 1, RecordTime: first.Time}
		s := New(Options{Backend: slowHistory{&apitest.Replica{Log: log}}})
		defer s.Close(t.Context())

		var checks sync.WaitGroup
		defer checks.Wait()
		crowd := s.quota.open("crowd", nil).tenant
		checks.Add(crowdChecks)
		for range crowdChecks {
			s.read(crowd, seen, replica.Query{}, func(replica.Answer, error) { checks.Done() })
		}
		synctest.Wait()

		began, ended := time.Now(), make(chan error)
		s.submit(s.quota.open("payer", nil).tenant, nil, seen, replica.Write{}, func(_ []ledger.Receipt, err error) { ended <- err })
		if err := <-ended; err != nil || time.Since(began) > 50*time.Millisecond {
			t.Errorf("the other certificate's write ended after %v, with the error %v", time.Since(began), err)
		}
	})
}

// lagging is a replica that has executed nothing, and whose reads never end.
type lagging struct {
	*apitest.Replica
	knowsIt bool
}

func (lagging) Read(replica.Query, func(replica.Answer, error)) {}
func (r lagging) Status() status.Replica                        { return status.Replica{Ready: true, ReadsLate: r.knowsIt} }

func TestAReplicaThatIsBehindItsCallerRefusesBeforeTheDeadline(t *testing.T) {
	for knowsIt, want := range map[bool]time.Duration{true: 0, false: 500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			s := New(Options{Backend: lagging{&apitest.Replica{Log: apitest.NewLog(1)}, knowsIt}})
			defer s.Close(t.Context())
			began, ended := time.Now(), make(chan error)
			s.submit(s.quota.open("payer", nil).tenant, nil, &pb.Seen{Position: 9}, replica.Write{Timeout: time.Second}, func(_ []ledger.Receipt, err error) { ended <- err })
			select {
			case err := <-ended:
				if !errors.Is(err, replica.ErrNotReady) || time.Since(began) != want {
					t.Errorf("the write ended after %v, with the error %v", time.Since(began), err)
				}
			case <-time.After(time.Second):
				t.Fatal("the write was held until its deadline")
			}
		})
	}
}
