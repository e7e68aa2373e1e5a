package node

import (
	"cmp"
	"context"
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/archive/history"
	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
)

// maxBacklog bounds the bytes of client requests that wait for the loop, in case it falls behind.
const maxBacklog = 64 << 20

// maxDeferredBytes bounds the writes that wait for another event's turn. More might fill an entry, which is proposed at once.
const maxDeferredBytes = 64 << 10

// enqueue gives a client's request to the loop, by one of its put methods. It refuses the request if the backlog is full or
// the loop has closed.
func (n *Node) enqueue(bytes int, put func(event func()) bool, request func()) error {
	cost := int64(bytes) + 256
	if n.backlog.Add(cost) > maxBacklog {
		n.backlog.Add(-cost)
		return replica.ErrBacklog
	}
	if !put(func() { n.backlog.Add(-cost); request() }) {
		return replica.ErrNotReady
	}
	return nil
}

// Flush starts the writes and reads that have More set.
func (n *Node) Flush() { n.loop.flush() }

// RefuseEarly returns [replica.Replica.RefuseEarly].
func (n *Node) RefuseEarly(tenant flow.Tenant, count int) error {
	return n.replica.RefuseEarly(tenant, count)
}

// Submit passes a write to [replica.Replica.Submit]. It first runs [replica.Replica.Prepare] on
// the caller's goroutine, to spare the loop. Submit never blocks, and done must not block either.
func (n *Node) Submit(w replica.Write, done func([]ledger.Receipt, error)) {
	defer crashOnPanic()
	if err := n.RefuseEarly(w.Tenant, w.Count); err != nil {
		done(nil, err)
		return
	}
	prepared := n.replica.Prepare(w)
	put := n.loop.put
	if w.More {
		put = n.loop.putQuietly
	} else if n.backlog.Load()+int64(len(prepared.Ops)) < maxDeferredBytes {
		put = n.loop.putDeferrable
	}
	if err := n.enqueue(len(prepared.Ops), put, func() { n.replica.Submit(prepared, done) }); err != nil {
		if errors.Is(err, replica.ErrBacklog) {
			n.replica.CountBacklogRefusal(w.Count)
		}
		done(nil, err)
	}
}

// Read passes a query to [replica.Replica.Read]. It never blocks, and done must not block either.
func (n *Node) Read(q replica.Query, done func(replica.Answer, error)) {
	bytes := len(ledger.ID{}) * (len(q.Accounts) + len(q.Operations))
	put := n.loop.put
	if q.More {
		put = n.loop.putQuietly
	}
	if err := n.enqueue(bytes, put, func() { n.replica.Read(q, done) }); err != nil {
		done(replica.Answer{}, err)
	}
}

// AwaitRecord waits until [Node.Records] has a record at a position, or the replica is not ready.
func (n *Node) AwaitRecord(ctx context.Context, at ledger.Position) error {
	for {
		advanced := n.advanced.next()
		if !n.published.Load().status.Ready {
			return replica.ErrNotReady
		}
		if at <= n.replica.History().ConfirmedPosition() {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Records returns [replica.History.Records]. It reads on the caller's goroutine, so a slow reader
// does not delay the loop.
func (n *Node) Records(from ledger.Position, maxBytes int) ([]ledger.Record, error) {
	defer crashOnPanic()
	return n.replica.History().Records(from, maxBytes)
}

// RecordsOf returns [replica.History.RecordsOf]. It reads on the caller's goroutine.
func (n *Node) RecordsOf(selection ledger.Selection, from ledger.Position, count, maxBytes int) ([]ledger.Record, ledger.Position, error) {
	defer crashOnPanic()
	return n.replica.History().RecordsOf(selection, from, count, maxBytes)
}

// ReadHistory runs [replica.History.ReadHistory] on the caller's goroutine.
func (n *Node) ReadHistory(ctx context.Context, withArchive bool, read func(*history.View) error) error {
	defer crashOnPanic()
	return n.replica.History().ReadHistory(ctx, withArchive, read)
}

// HasArchive returns [replica.History.HasArchive].
func (n *Node) HasArchive() bool { return n.replica.History().HasArchive() }

// OffsetInCut returns [statemachine.Machine.OffsetInCut]. It reads on the caller's goroutine.
func (n *Node) OffsetInCut(id, account ledger.ID) (uint64, error) {
	defer crashOnPanic()
	return n.replica.Store().OffsetInCut(id, account)
}

// ReadCut returns [replica.History.ReadCut]. It reads on the caller's goroutine.
func (n *Node) ReadCut(id ledger.ID, from uint64, maxBytes int) (ledger.CutPage, error) {
	defer crashOnPanic()
	return n.replica.History().ReadCut(id, from, maxBytes)
}

// TimeAt returns the time of the record at a position that has been executed. It reads on the
// caller's goroutine.
func (n *Node) TimeAt(at ledger.Position) (int64, error) {
	defer crashOnPanic()
	records, err := n.replica.Store().RecordsThrough(at, at, 0)
	if len(records) == 0 {
		return 0, cmp.Or(err, replica.ErrNotReady) // a repair has taken the state back
	}
	return records[0].Time, nil
}

// Status returns the replica's status, which is at most a few ticks old. It never waits for the
// loop.
func (n *Node) Status() status.Replica { return n.published.Load().status }

// Forgets returns [replica.Replica.Forgets].
func (n *Node) Forgets(since ledger.Position) bool {
	defer crashOnPanic()
	return n.replica.Forgets(since)
}

// Position returns the last position executed.
func (n *Node) Position() ledger.Position {
	defer crashOnPanic()
	return n.replica.Store().Last()
}

// Latest returns the last position executed, and the time of the last entry executed.
func (n *Node) Latest() (ledger.Position, int64) {
	defer crashOnPanic()
	return n.replica.Store().Latest()
}

// ConfirmedPosition returns [replica.History.ConfirmedPosition].
func (n *Node) ConfirmedPosition() ledger.Position { return n.replica.History().ConfirmedPosition() }

// Store returns [replica.Replica.Store].
func (n *Node) Store() *statemachine.Machine { return n.replica.Store() }

// LogID returns the id of the log, or zero until it is known.
func (n *Node) LogID() vsr.LogID { return n.published.Load().log }

// Found creates a new cluster's log, and returns its id. It begins an empty ledger only if mayBegin is set.
// See [replica.Replica.Found].
func (n *Node) Found(ctx context.Context, settings statemachine.Settings, mayBegin bool) (vsr.LogID, error) {
	found := n.replica.FoundOnHistory
	if mayBegin {
		found = n.replica.Found
	}
	err := n.await(ctx, func(done func(error)) {
		found(settings, func(_ vsr.LogID, err error) {
			n.publish()
			done(err)
		})
	})
	return n.LogID(), err
}

// Resume runs [replica.Replica.Resume] on the loop.
func (n *Node) Resume(ctx context.Context, without vsr.SlotSet, token string) (vsr.ResumePlan, error) {
	planned := make(chan vsr.ResumePlan, 1)
	err := n.await(ctx, func(done func(error)) {
		plan, err := n.replica.Resume(without, token)
		planned <- plan
		done(err)
	})
	if err != nil {
		return vsr.ResumePlan{}, err
	}
	return <-planned, nil
}

// Configure runs [replica.Replica.Configure], and waits for the result.
func (n *Node) Configure(ctx context.Context, settings statemachine.Settings) error {
	return n.await(ctx, func(done func(error)) { n.replica.Configure(settings, done) })
}

// SetRebuildMaxRate limits this replica's rebuild traffic. Zero removes the limit.
func (n *Node) SetRebuildMaxRate(bytesPerSecond int64) {
	n.loop.put(func() { n.replica.SetRebuildMaxRate(bytesPerSecond) })
}

// await runs start on the loop. It waits until start's callback is called, ctx ends, or the node
// stops.
func (n *Node) await(ctx context.Context, start func(done func(error))) error {
	result := make(chan error, 1)
	if err := n.enqueue(0, n.loop.put, func() { start(func(err error) { result <- err }) }); err != nil {
		return err
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	case <-n.done:
		return replica.ErrUnknown
	}
}

// Settings runs [replica.Replica.ReadSettings], and waits for the result.
func (n *Node) Settings(ctx context.Context) (statemachine.Settings, error) {
	read := make(chan statemachine.Settings, 1)
	err := n.await(ctx, func(done func(error)) {
		n.replica.ReadSettings(func(settings statemachine.Settings, err error) {
			read <- settings
			done(err)
		})
	})
	if err != nil {
		return statemachine.Settings{}, err
	}
	return <-read, nil
}

// Growth returns [statemachine.Machine.Growth].
func (n *Node) Growth() statemachine.Growth {
	defer crashOnPanic()
	return n.replica.Store().Growth()
}

// RetentionImpact returns [replica.History.RetentionImpact].
func (n *Node) RetentionImpact(next statemachine.Settings) statemachine.RetentionImpact {
	defer crashOnPanic()
	return n.replica.History().RetentionImpact(next)
}
