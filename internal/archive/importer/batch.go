package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
)

// A batch is some consecutive operations in long form, which are executed together.
type batch struct {
	ops     []byte
	entries []entry
	sources []source // for each operation
}

// An entry is a run of a batch's operations that have one time, and one space of ids.
type entry struct {
	time  int64
	party ledger.Party
	end   int // in the batch's bytes
}

// A source says where an operation comes from.
type source struct {
	line      int
	isAccount bool
}

// A batch ends with the operation that brings it to either size. One entry of the log could hold it.
const (
	batchOps   = 4096
	batchBytes = 256 << 10
)

// A merger puts the accounts and the payments in order of time, and cuts them into batches.
type merger struct {
	ctx      context.Context
	out      chan<- *batch
	batch    *batch
	accounts []account // that are not open yet
	madeIDs  uint64
}

// run sends all the batches. Whatever precedes a faulty line is still sent, since a decline there would be the first fault.
func (m *merger) run(h *history, now int64) error {
	m.batch = new(batch)
	err := m.merge(h, now)
	return errors.Join(err, m.send())
}

func (m *merger) merge(h *history, now int64) error {
	begins := now
	if i := slices.IndexFunc(m.accounts, func(a account) bool { return a.opened.at != 0 }); i >= 0 {
		begins = m.accounts[i].opened.at
	}
	if err := h.readAhead(); err != nil {
		return err
	} else if len(h.ahead.legs) > 0 {
		begins = min(begins, h.ahead.time)
	}
	for p := new(payment); ; {
		found, readErr := h.read(p)
		if !found && readErr == nil {
			return m.openThrough(begins, now)
		} else if !found {
			return readErr
		}
		if err := m.openThrough(begins, p.time); err != nil {
			return err
		}
		if err := m.pay(h, p); err != nil {
			return err
		} else if readErr != nil {
			return readErr
		}
	}
}

// openThrough opens the accounts up to a time. Those without a time of their own open when the history begins.
// Those with only a date open in time for any payment of that local day.
func (m *merger) openThrough(begins, through int64) error {
	for ; len(m.accounts) > 0 && m.accounts[0].opened.earliest <= through; m.accounts = m.accounts[1:] {
		a := &m.accounts[0]
		at, from := max(min(a.opened.at, through), begins), source{a.line, true}
		if err := m.add(new(a.opening()).Append(m.batch.ops), at, 0, from); err != nil {
			return err
		} else if a.party == 0 {
			continue
		}
		assign, err := ledger.NewAssign(m.newID(at), ledger.AssignTerms{Account: a.id, Party: a.party})
		if err == nil {
			err = m.add(assign.Append(m.batch.ops), at, 0, from)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *merger) pay(h *history, p *payment) error {
	party, err := h.senderOf(p)
	if err != nil {
		return &LineError{h.name, p.line, err}
	}
	if p.id == (ledger.ID{}) {
		p.id = m.newID(p.time)
	}
	ops, err := p.append(m.batch.ops)
	if err != nil {
		return &LineError{h.name, p.line, err}
	}
	return m.add(ops, p.time, party, source{line: p.line})
}

func (m *merger) newID(at int64) ledger.ID {
	m.madeIDs++
	return madeID(at, m.madeIDs)
}

// add takes the batch's bytes with one more operation.
func (m *merger) add(ops []byte, at int64, party ledger.Party, from source) error {
	b := m.batch
	if n := len(b.entries); n == 0 || b.entries[n-1].time != at || b.entries[n-1].party != party {
		b.entries = append(b.entries, entry{time: at, party: party})
	}
	b.ops, b.sources, b.entries[len(b.entries)-1].end = ops, append(b.sources, from), len(ops)
	if len(b.sources) < batchOps && len(ops) < batchBytes {
		return nil
	}
	return m.send()
}

func (m *merger) send() error {
	select {
	case m.out <- m.batch:
		m.batch = &batch{ops: make([]byte, 0, batchBytes+ledger.MaxOpBytes), sources: make([]source, 0, batchOps)}
		return nil
	case <-m.ctx.Done():
		return m.ctx.Err()
	}
}

// explain says why one of the batch's operations has not been applied.
func (b *batch) explain(index int, receipt ledger.Receipt) error {
	var op ledger.Op
	for rest := b.ops; index >= 0; index-- {
		rest, _ = ledger.DecodeOp(rest, &op)
	}
	named := func(usual ledger.ID) string {
		if receipt.DeclinedAccount != (ledger.ID{}) {
			usual = receipt.DeclinedAccount
		}
		return streamcodec.FormatID(usual)
	}
	const unknown = "account %s is not in the file of accounts, or is opened later"
	switch outcome := receipt.Outcome; {
	case receipt.Duplicate || outcome == ledger.IDConflict:
		return fmt.Errorf("the id %s has been used before: each account and each payment needs its own, and the lines of one payment need the column leg", streamcodec.FormatID(op.ID))
	case outcome == ledger.UnknownDebitAccount:
		return fmt.Errorf(unknown, named(op.Debit))
	case outcome == ledger.UnknownCreditAccount:
		return fmt.Errorf(unknown, named(op.Credit))
	case outcome == ledger.InsufficientFunds:
		return fmt.Errorf("account %s lacks the funds: give it the largest overdraft that it ever used, and amend that afterwards", named(op.Debit))
	case outcome == ledger.NotOwner:
		return fmt.Errorf("the payment's party does not own account %s, and so cannot have sent it: correct the column party in either file", named(op.Debit))
	case outcome == ledger.TooManyAccounts:
		return errors.New("there are more accounts than max_accounts in the cluster file allows")
	}
	return fmt.Errorf("the ledger declines it as %v", receipt.Outcome)
}
