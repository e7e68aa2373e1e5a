package load

import (
	"sync"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// A flight is one call of a client, which carries one or more scheduled calls of the same kind. Flights are
// pooled together with their callbacks, so that the generator makes no garbage and causes no pauses of its own.
// A callback only keeps the answer, because the client's other answers wait while the callback runs.
type flight struct {
	answered   *stack // where the flight goes once it has its answer
	next       *flight
	unanswered *sync.WaitGroup // of the client that makes the call

	site       string
	calls      []scheduledCall
	sent, done int64 // by recording.Now
	// handedOff resolves a race between the sender, which sets it after making the call, and the
	// callback, which sets it after keeping the answer. Whichever comes second passes the flight on.
	handedOff atomic.Bool
	answer

	onReceipts func([]client.Receipt, error)
	onAccounts func([]*client.Account, uint64, error)
	onRecords  func([]*client.Record, uint64, error)
}

// An answer is what a client returned for a flight. Only the fields for the flight's kind are set.
type answer struct {
	err      error
	atOnce   bool // the client answered before its method returned
	readAt   uint64
	receipts []client.Receipt
	accounts []*client.Account
	records  []*client.Record
	hold     *client.HoldStatus
}

func newFlight(answered *stack) *flight {
	f := &flight{answered: answered}
	f.onReceipts = func(receipts []client.Receipt, err error) {
		f.receipts = receipts
		f.finish(settled(err, len(receipts)))
	}
	f.onAccounts = func(accounts []*client.Account, at uint64, err error) {
		f.accounts, f.readAt = accounts, at
		f.finish(err)
	}
	f.onRecords = func(records []*client.Record, at uint64, err error) {
		f.records, f.readAt = records, at
		f.finish(settled(err, len(records)))
	}
	return f
}

func (f *flight) finish(err error) {
	f.err, f.done = err, recording.Now()
	f.unanswered.Done()
	if f.handedOff.Swap(true) {
		f.answered.push(f, f)
	}
}

// handOff is the sender's last use of a flight.
func (f *flight) handOff() {
	if f.handedOff.Swap(true) {
		f.atOnce = true
		f.answered.push(f, f)
	}
}

// unpack passes visit each of an answered flight's calls, with its own part of the answer. It reuses the memory of call.
func (f *flight) unpack(script *recording.Script, call *recording.Call, visit func(*scheduledCall)) {
	status, noSpace := toStatus(f.err), refusedForSpace(f.err)
	for i := range f.calls {
		s := &f.calls[i]
		*call = recording.Call{}
		call.Kind, call.Subject, call.Body, call.Retry = s.kind, s.subject, s.body, s.retry
		call.Follows, call.ReadAt = i > 0 && s.kind == recording.Write, f.readAt
		call.Sent, call.Done, call.Status, call.NoSpace = f.sent, f.done, status, noSpace
		if f.err == nil {
			f.setAnswer(script, i, call)
			call.MarkUntraced()
		}
		visit(s)
	}
}

func (a *answer) setAnswer(script *recording.Script, i int, call *recording.Call) {
	switch call.Kind {
	case recording.Write:
		setReceipt(call, script, &a.receipts[i])
	case recording.ReadBalance:
		holding := toHolding(script, call.Subject, a.accounts[i])
		call.Found, call.Body, call.Balance, call.Sum = holding.Found, holding.Body, holding.Balance, recording.Sum(holding.Standing)
	case recording.Lookup:
		if a.records[i] != nil {
			setFound(call, script, a.records[i])
		}
	case recording.GetHold:
		setHold(call, script, a.hold)
	case recording.ReadCut: // only the log's readers make those calls
	}
}

// A stack is a lock-free stack of flights. Any goroutine may push, and one goroutine takes the whole
// stack at once.
type stack struct{ top atomic.Pointer[flight] }

func (p *stack) push(first, last *flight) {
	for last.next = p.top.Load(); !p.top.CompareAndSwap(last.next, first); {
		last.next = p.top.Load()
	}
}

func (p *stack) take() *flight { return p.top.Swap(nil) }
