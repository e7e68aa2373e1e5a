package checker

import (
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// Porcupine's search takes exponential time at worst, so only small recordings are given to it.
const (
	crossCheckBytes = 64 << 10 // of calls: about five thousand
	crossCheckTime  = 3 * time.Second
)

// A prefix is a state of the ledger in Porcupine's search: an immutable list of the operations that
// have run, newest first. Queries walk the list. That is slow but simple, and deliberately unlike the
// main check.
type prefix struct {
	earlier       *prefix
	length        uint64
	hash          uint64
	operation     uint64
	body          recording.Body
	outcome       recording.Outcome
	terms         recording.Terms
	debit, credit modelAccount // after the operation
}

func (p *prefix) find(operation uint64) *prefix {
	for ; p.length > 0; p = p.earlier {
		if p.operation == operation {
			return p
		}
	}
	return nil
}

func (p *prefix) account(s *recording.Script, n uint64) modelAccount {
	for ; p.length > 0; p = p.earlier {
		switch opens := p.operation < s.Shape.Accounts; {
		case opens && p.operation == n:
			return modelAccount{open: true}
		case !opens && p.terms.Debit == n:
			return p.debit
		case !opens && p.terms.Credit == n:
			return p.credit
		}
	}
	return modelAccount{}
}

func (p *prefix) then(s *recording.Script, operation uint64, body recording.Body) *prefix {
	next := &prefix{
		earlier: p, length: p.length + 1, hash: recording.Hash(p.hash, operation<<2|uint64(body)),
		operation: operation, body: body, outcome: recording.Applied,
	}
	if operation >= s.Shape.Accounts {
		next.terms = s.Terms(operation, body)
		next.debit, next.credit = p.account(s, next.terms.Debit), p.account(s, next.terms.Credit)
		next.outcome = transfer(s, next.terms, &next.debit, &next.credit)
	}
	return next
}

// step reports whether call could come next, and the state after it.
func (p *prefix) step(s *recording.Script, call *recording.Call) (bool, *prefix) {
	if call.Kind != recording.Write && call.ReadAt != p.length {
		return false, p
	}
	if call.Kind == recording.ReadBalance {
		return p.account(s, call.Subject) == modelAccount{call.Found, call.Balance}, p
	}
	if call.Position > p.length+1 {
		return false, p
	}
	first := p.find(call.Subject)
	switch {
	case call.Kind == recording.Lookup && (first == nil || !call.Found):
		return first == nil && !call.Found, p
	case first == nil:
		first = p.then(s, call.Subject, call.Body)
		p = first
	case call.Kind == recording.Write && first.body != call.Body:
		return call.Outcome == recording.IDConflict && call.Position == first.length, p
	}
	return call.Position == first.length && call.Outcome == first.outcome && call.Body == first.body, p
}

// crossCheck checks linearizability independently, with Porcupine. It runs only on a small recording of transfers
// that began with an empty ledger, used one clock, and saw nothing expire.
func (c *checker) crossCheck() error {
	blocks, bytes := c.blocks(recording.CallsBlock), 0
	for _, b := range blocks {
		bytes += b.Length
	}
	partial := c.meta.Preloaded+c.meta.Before > 0 || c.meta.Shared || c.oldest.Load() > 1
	if bytes > crossCheckBytes || partial || len(c.frontiers) > 1 || c.script.HasPayments() {
		return nil
	}
	w := c.workers[0]
	var operations []porcupine.Operation
	for _, b := range blocks {
		err := w.Calls(b, func(call *recording.Call) {
			if operation, ok := c.forPorcupine(*call); ok {
				operations = append(operations, operation)
			}
		})
		if err != nil {
			return err
		}
	}
	model := porcupine.Model{
		Init:  func() any { return &prefix{} },
		Step:  func(state, call, _ any) (bool, any) { return state.(*prefix).step(c.script, call.(*recording.Call)) },
		Equal: func(a, b any) bool { return a.(*prefix).hash == b.(*prefix).hash },
	}
	switch porcupine.CheckOperationsTimeout(model, operations, crossCheckTime) {
	case porcupine.Unknown:
		c.note("Porcupine reached no verdict on %d calls in %v", len(operations), crossCheckTime)
		return nil
	case porcupine.Illegal:
		c.fail(linearizable, "no order of the %d calls explains their answers", len(operations))
	default:
	}
	w.checked[linearizable] += int64(len(operations))
	return nil
}

// forPorcupine converts a call for Porcupine, and returns false if the call had no effect. The log
// shows which writes of unknown outcome ran. Those writes may have run at any time after they were
// sent.
func (c *checker) forPorcupine(call recording.Call) (porcupine.Operation, bool) {
	if call.Kind == recording.Write && call.Status == recording.Unknown {
		call.Position = c.somePosition(call.Subject)
		if held := cell(c.cells.load(call.Position)); held != 0 && held.body() == call.Body {
			call.Status, call.Outcome, call.Done = recording.Answered, held.outcome(), forever
		}
	}
	return porcupine.Operation{Input: &call, Call: call.Sent, Return: call.Done}, call.Status == recording.Answered
}
