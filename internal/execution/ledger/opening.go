package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// An [OpenAccount] operation opens the account that has the operation's id, with a balance of zero.
//
//	terms: currency, uvarint(overdraft+1)

const (
	// Unlimited is the overdraft of an account that may go below zero without limit.
	Unlimited = -1
	// DefaultMaxAccounts is the default limit on accounts. That many take 6.6 GB of memory.
	DefaultMaxAccounts = 100_000_000

	minOpeningBytes = len(Currency{}) + 1
)

func (op *Op) validateOpening() error {
	switch {
	case !op.Currency.valid():
		return fmt.Errorf("currency %q is not three capital letters or digits: use a code such as USD", string(op.Currency[:]))
	case op.Overdraft < Unlimited:
		return negativeOverdraft(op.Overdraft)
	case op.Debit != ID{} || op.Credit != ID{} || op.Amount != 0 || len(op.Memo) != 0:
		return errors.New("opening an account takes no debit, credit, amount or memo")
	}
	return nil
}

func negativeOverdraft(overdraft int64) error {
	return fmt.Errorf("overdraft %d is negative: give how far below zero the balance may go", overdraft)
}

func (op *Op) sameOpening(other *Op) bool {
	return op.Currency == other.Currency && op.Overdraft == other.Overdraft
}

func (op *Op) appendOpening(b []byte) []byte {
	return binary.AppendUvarint(append(b, op.Currency[:]...), uint64(op.Overdraft)+1)
}

func (op *Op) decodeOpening(b []byte) (rest []byte, ok bool) {
	if len(b) < minOpeningBytes {
		return nil, false
	}
	limit, rest, ok := uvarint(b[len(op.Currency):])
	op.Currency, op.Overdraft = Currency(b), int64(limit-1)
	return rest, ok && limit <= 1<<63 && op.Currency.valid()
}

func (op *Op) describeOpening() string {
	return fmt.Sprintf("currency=%v overdraft=%d", op.Currency, op.Overdraft)
}

func (a *Accounts) decideOpening(d *Decision, op *Op, maxAccounts int64) Outcome {
	switch {
	case a.find(&op.ID) != 0:
		return AccountExists
	case int64(a.directory.count) >= maxAccounts:
		return TooManyAccounts
	}
	d.opened = append(d.opened, attributes{id: op.ID, overdraft: op.Overdraft, currency: op.Currency})
	return Applied
}
