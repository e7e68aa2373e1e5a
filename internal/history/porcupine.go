package history

import (
	"time"

	"github.com/anishathalye/porcupine"
)

// Porcupine's search is exponential at worst, so it gets only small histories.
const (
	crossCheckBytes = 64 << 10 // of calls: about five thousand
	crossCheckTime  = 3 * time.Second
)

// A prefix is a state of the ledger in Porcupine's search: an immutable list of
// what has run, newest first. It answers by walking back, which is slow, simple,
// and nothing like the way in which the main check works.
type prefix struct {
	earlier       *prefix
	length        uint64
	hash          uint64
	operation     uint64
	body          Body
	outcome       Outcome
	terms         terms
	debit, credit holder // afterwards
}

func (p *prefix) find(operation uint64) *prefix {
	for ; p.length > 0; p = p.earlier {
		if p.operation == operation {
			return p
		}
	}
	return nil
}

func (p *prefix) account(s *Script, n uint64) holder {
	for ; p.length > 0; p = p.earlier {
		switch opens := p.operation < s.Shape.Accounts; {
		case opens && p.operation == n:
			return holder{open: true}
		case !opens && p.terms.debit == n:
			return p.debit
		case !opens && p.terms.credit == n:
			return p.credit
		}
	}
	return holder{}
}

func (p *prefix) then(s *Script, operation uint64, body Body) *prefix {
	next := &prefix{
		earlier: p, length: p.length + 1, hash: Hash(p.hash, operation<<2|uint64(body)),
		operation: operation, body: body, outcome: Applied,
	}
	if operation >= s.Shape.Accounts {
		next.terms = s.terms(operation, body)
		next.debit, next.credit = p.account(s, next.terms.debit), p.account(s, next.terms.credit)
		next.outcome = s.transfer(next.terms, &next.debit, &next.credit)
	}
	return next
}

// step reports whether call could come next, and the state after it.
func (p *prefix) step(s *Script, call *Call) (bool, *prefix) {
	if call.Kind != Write && call.ReadAt != p.length {
		return false, p
	}
	if call.Kind == ReadBalance {
		return p.account(s, call.Subject) == holder{call.Found, call.Balance}, p
	}
	if call.Position > p.length+1 {
		return false, p
	}
	first := p.find(call.Subject)
	switch {
	case call.Kind == Lookup && (first == nil || !call.Found):
		return first == nil && !call.Found, p
	case first == nil:
		first = p.then(s, call.Subject, call.Body)
		p = first
	case call.Kind == Write && first.body != call.Body:
		return call.Outcome == IDConflict && call.Position == first.length, p
	}
	return call.Position == first.length && call.Outcome == first.outcome && call.Body == first.body, p
}

// crossCheck asks Porcupine for a second opinion on a small history that began
// empty, kept to one clock, and from which nothing expired.
func (c *checker) crossCheck() error {
	blocks, bytes := c.blocks(callsBlock), 0
	for _, b := range blocks {
		bytes += b.length
	}
	if bytes > crossCheckBytes || c.meta.Preloaded+c.meta.Before > 0 || c.meta.Shared || c.oldest.Load() > 1 || len(c.frontiers) > 1 {
		return nil
	}
	w := c.workers[0]
	var operations []porcupine.Operation
	for _, b := range blocks {
		err := w.calls(b, func(call *Call) {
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
		Step:  func(state, call, _ any) (bool, any) { return state.(*prefix).step(c.script, call.(*Call)) },
		Equal: func(a, b any) bool { return a.(*prefix).hash == b.(*prefix).hash },
	}
	switch porcupine.CheckOperationsTimeout(model, operations, crossCheckTime) {
	case porcupine.Unknown:
		c.note("Porcupine reached no verdict on %d calls in %v", len(operations), crossCheckTime)
		return nil
	case porcupine.Illegal:
		c.fail(linearizable, "no order of the %d calls explains their answers", len(operations))
	}
	w.checked[linearizable] += int64(len(operations))
	return nil
}

// forPorcupine drops the calls that did nothing. The log tells which writes of
// unknown outcome ran, and those may have done so at any time after they were sent.
func (c *checker) forPorcupine(call Call) (porcupine.Operation, bool) {
	if call.Kind == Write && call.Status == Unknown {
		call.Position = c.somePosition(call.Subject)
		if held := cell(c.cells.load(call.Position)); held != 0 && held.body() == call.Body {
			call.Status, call.Outcome, call.Done = Answered, held.outcome(), forever
		}
	}
	return porcupine.Operation{Input: &call, Call: call.Sent, Return: call.Done}, call.Status == Answered
}
