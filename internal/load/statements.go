package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

const (
	statementLines = 100 // in the one page that is read
	// statementClients is how many clients of each process share the statements. They are spread over the sites.
	statementClients = 5
)

// A statementReader reads the first pages of accounts' statements, on a Poisson schedule of its own.
// It picks accounts as transfers do, and records what each page shows as reads that the checker knows.
type statementReader struct {
	*generator
	calls sync.WaitGroup

	mutex    sync.Mutex // guards the remaining fields
	recorder optionalRecorder
	stats    *Stats
}

// readStatements runs until the end of the load, and returns once every statement has its answer.
func (g *generator) readStatements(ctx context.Context, stats *Stats) (err error) {
	r, w := &statementReader{generator: g, stats: stats}, &g.plan.Workload
	var clients [statementClients]*client.Client
	var sites [statementClients]string
	for i := range clients {
		if clients[i], sites[i], err = g.dialNth(i, statementClients); err != nil {
			return err
		}
		defer clients[i].Close()
	}
	if r.recorder, err = g.plan.recorder(recording.Witness{Name: fmt.Sprintf("statements-%d", g.part)}); err != nil {
		return err
	}
	random := rand.New(rand.NewPCG(w.Seed, 6+uint64(g.part))) //nolint:gosec // it must be repeatable
	for due := time.Duration(0); ; {
		due += time.Duration(random.ExpFloat64() * float64(g.parts) / w.Statements * float64(time.Second))
		if !r.awaitDue(ctx, due) {
			break
		}
		i, account := random.IntN(statementClients), g.script.PickAccount(random.Uint64())
		r.calls.Go(func() { r.readPage(clients[i], sites[i], account, due) })
	}
	r.calls.Wait()
	return r.recorder.close(nil)
}

// awaitDue reports whether a time has come before the end of the load.
func (r *statementReader) awaitDue(ctx context.Context, due time.Duration) bool {
	for ctx.Err() == nil {
		now, end := time.Duration(recording.Now()-r.began), time.Duration(r.end.Load())
		if now >= min(due, end) {
			return due < end
		}
		time.Sleep(min(due-now, longestSleep))
	}
	return false
}

func (r *statementReader) readPage(c *client.Client, site string, account uint64, due time.Duration) {
	sent := recording.Now()
	ctx, cancel := context.WithTimeout(context.Background(), due+r.plan.Workload.Deadline.Duration-time.Duration(sent-r.began))
	defer cancel()
	var page client.StatementPage
	var done int64
	err := c.Statement(ctx, client.StatementQuery{Account: r.script.ID(account), PageLines: statementLines}, func(first client.StatementPage) error {
		page, done = first, recording.Now()
		return errEnough
	})
	answered := errors.Is(err, errEnough)
	if !answered {
		done = recording.Now()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	slice := r.stats.slice(site, due)
	slice.Statements.add(time.Duration(done-r.began) - due)
	if !answered {
		slice.FailedStatements++
		return
	}
	for _, call := range statementAsReads(r.script, account, &page) {
		call.Sent, call.Done, call.ReadAt = sent, done, page.Through
		r.recorder.call(&call)
	}
}

// statementAsReads returns a look-up for each line that a client wrote. A line of another account is garbled. Without
// payments, the closing balance is all of an account's state, and so is a read of the balance.
func statementAsReads(script *recording.Script, account uint64, page *client.StatementPage) (calls []recording.Call) {
	id := script.ID(account)
	for i := range page.Lines {
		record := &page.Lines[i].Record
		number, _ := identify(script, record)
		if script.Kind(number) >= recording.Expiry {
			continue
		}
		call := recording.Call{Kind: recording.Lookup, Subject: number}
		setFound(&call, script, record)
		if op := &record.Op; op.Kind == client.KindTransfer && op.Debit != id && op.Credit != id {
			call.Body = recording.Garbled
		}
		calls = append(calls, call)
	}
	if !script.HasPayments() {
		calls = append(calls, recording.Call{Kind: recording.ReadBalance, Subject: account, Found: true, Balance: page.Closing.Balance})
	}
	return calls
}
