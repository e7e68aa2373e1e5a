package importer

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/notation"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

const (
	paymentTime = iota
	paymentDebit
	paymentCredit
	paymentAmount
	paymentID
	paymentLeg
	paymentCurrency
	paymentMemo
	paymentReference
	paymentParty
)

var paymentColumns = []column{
	paymentTime:      {[]string{"time", "date"}, true, identifier},
	paymentDebit:     {[]string{"debit", "from"}, true, identifier},
	paymentCredit:    {[]string{"credit", "to"}, true, identifier},
	paymentAmount:    {[]string{"amount"}, true, wholeNumber},
	paymentID:        {[]string{"id"}, false, identifier},
	paymentLeg:       {[]string{"leg"}, false, crossChecked},
	paymentCurrency:  {[]string{"currency"}, false, identifier},
	paymentMemo:      {[]string{"memo"}, false, anyText},
	paymentReference: {[]string{"reference"}, false, anyText},
	paymentParty:     {[]string{"party"}, false, crossChecked},
}

// A payment is one or more rows of the history.
type payment struct {
	id              ledger.ID // zero if the file gives none
	time            int64
	legs            []ledger.Leg
	memo, reference string
	firstLeg        int64 // the number of the first row's leg, or zero if it has none
	// party is the party that sent the payment, and in whose space the id lies. Zero stands for the other roles.
	party       ledger.Party
	statesParty bool
	line        int // of the first row
}

// A history reads the payments of a file in order.
type history struct {
	*table     // nil if there is no file
	options    *Options
	currencies func() map[ledger.ID]ledger.Currency // of the accounts; the map is made on first use
	owners     map[ledger.ID]ledger.Party           // of the accounts that have one

	ahead    payment // the row that has been read but not returned; it has no legs at the file's end
	timeText string  // of that row
}

// read moves the next payment into p, whose memory it reuses. It reports false at the file's end.
// It may return both a payment and the error of the line after it.
func (h *history) read(p *payment) (found bool, _ error) {
	if len(h.ahead.legs) == 0 {
		return false, nil
	}
	legs := append(p.legs[:0], h.ahead.legs...)
	*p = h.ahead
	p.legs = legs
	if h.ahead.firstLeg > 1 {
		return false, h.fault(fmt.Errorf("leg %d follows no leg %d: number a payment's legs from 1, on consecutive lines", h.ahead.firstLeg, h.ahead.firstLeg-1))
	}
	for last := h.ahead.firstLeg; ; last++ {
		if err := h.readAhead(); err != nil {
			return last == 0, err // the faulty line may be another leg
		} else if len(h.ahead.legs) == 0 || last == 0 || h.ahead.firstLeg != last+1 {
			return true, nil
		}
		if !h.ahead.agreesWith(p) {
			return false, h.fault(fmt.Errorf("this leg has another id, time, party, memo or reference than leg 1 on line %d: a payment has one of each", p.line))
		}
		p.legs = append(p.legs, h.ahead.legs...)
	}
}

// agreesWith reports whether a later leg can belong to a payment. Such a leg may leave out any field but its time.
func (p *payment) agreesWith(first *payment) bool {
	if p.time != first.time || p.statesParty && (!first.statesParty || p.party != first.party) {
		return false
	}
	return !differs(p.id, first.id) && !differs(p.memo, first.memo) && !differs(p.reference, first.reference)
}

func differs[T comparable](later, first T) bool { return later != *new(T) && later != first }

func (h *history) readAhead() error {
	h.ahead.legs = h.ahead.legs[:0]
	if h.table == nil {
		return nil
	} else if found, err := h.next(); !found {
		return err
	}
	if err := cmp.Or(h.checkHiddenRows(h.hasADate, h.hasALeg), h.parseRow(), h.checkSplitNumbers(h.isValid)); err != nil {
		return h.fault(err)
	}
	return nil
}

// isValid reports whether a row would be read without an error, if it were the first.
func (h *history) isValid(t *table) bool {
	return (&history{table: t, options: h.options, currencies: func() map[ledger.ID]ledger.Currency { return nil }}).parseRow() == nil
}

func (h *history) parseRow() (err error) {
	p := &h.ahead
	if text := h.word(paymentTime); text != h.timeText || p.line == 0 {
		given, err := h.options.parseTime(text)
		if err != nil {
			return fmt.Errorf("time: %w", err)
		} else if given.at < p.time {
			return fmt.Errorf("%q is earlier than %q on line %d, which stands for %s: sort the file by time, oldest first", text, h.timeText, p.line, notation.Time(time.Unix(0, p.time)))
		}
		p.time, h.timeText = given.at, text
	}
	p.id, p.line, p.memo, p.reference = ledger.ID{}, h.row.Line, h.text(paymentMemo), ""
	if h.word(paymentReference) != "" {
		p.reference = h.text(paymentReference)
	}
	party, err := parseNumber(h.word(paymentParty), 16)
	if err != nil {
		return fmt.Errorf("party: give the number of the party that sent the payment, or 0 if no party did, not %q", h.word(paymentParty))
	}
	p.party, p.statesParty = ledger.Party(party), h.word(paymentParty) != ""
	if text := h.word(paymentID); text != "" {
		if p.id, err = parseID("id", text); err != nil {
			return fmt.Errorf("%w; or call the column reference", err)
		}
	}
	if h.ahead.firstLeg, err = parseNumber(h.word(paymentLeg), 16); err != nil || h.ahead.firstLeg == 0 && h.word(paymentLeg) != "" {
		return fmt.Errorf("leg: give a number from 1, not %q", h.word(paymentLeg))
	}
	leg, err := h.parseLeg()
	if err == nil {
		p.legs = append(p.legs, leg)
	}
	return err
}

func (h *history) parseLeg() (leg ledger.Leg, err error) {
	if leg.Debit, err = parseID("debit", h.word(paymentDebit)); err != nil {
		return leg, err
	}
	if leg.Credit, err = parseID("credit", h.word(paymentCredit)); err != nil {
		return leg, err
	}
	if leg.Amount, err = strconv.ParseInt(h.word(paymentAmount), 10, 64); err != nil {
		return leg, fmt.Errorf("amount: %q is not a whole number of minor units: for 25.00, write 2500", h.word(paymentAmount))
	} else if leg.Amount <= 0 {
		return leg, errors.New("the amount is not positive: to move money the other way, swap debit and credit")
	}
	if stated := h.word(paymentCurrency); stated != "" {
		if own, known := h.currencies()[leg.Debit]; known && !strings.EqualFold(stated, own.String()) {
			return leg, fmt.Errorf("the currency is %q, and account %s has %v", stated, h.word(paymentDebit), own)
		}
	}
	return leg, nil
}

// senderOf returns the party in whose space a payment's id belongs. A retry in any other space would pay again.
func (h *history) senderOf(p *payment) (ledger.Party, error) {
	owner := h.owners[p.legs[0].Debit]
	ownerCouldSend := owner != 0 && !slices.ContainsFunc(p.legs, func(leg ledger.Leg) bool { return h.owners[leg.Debit] != owner })
	switch {
	case p.statesParty:
		return p.party, nil
	case p.id == (ledger.ID{}) || !ownerCouldSend || h.options.SentBy == SentByOperator:
		return 0, nil
	case h.options.SentBy == SentByOwner:
		return owner, nil
	}
	return 0, fmt.Errorf("party %d owns what this payment debits, and has ids of its own, so only its retry or only the write role's can be recognised: "+
		"say who would send such a payment again, with --sent-by owner or --sent-by operator, or for each line in a column party", owner)
}

// append encodes a payment as the request that would repeat it: a transfer, unless it has a numbered leg or a reference.
func (p *payment) append(b []byte) ([]byte, error) {
	if leg := p.legs[0]; p.firstLeg == 0 && p.reference == "" {
		op := ledger.Op{Kind: ledger.Transfer, ID: p.id, Debit: leg.Debit, Credit: leg.Credit, Amount: leg.Amount, Memo: []byte(p.memo)}
		return op.Append(b), op.Validate()
	}
	return ledger.AppendTransaction(b, p.id, &ledger.TransactionTerms{Legs: p.legs, Memo: []byte(p.memo), Reference: p.reference})
}

// madeID returns a UUIDv7 for an operation to which the files give no id.
func madeID(at int64, number uint64) (id ledger.ID) {
	binary.BigEndian.PutUint64(id[:], uint64(at/1e6)<<16|0x7000)
	binary.BigEndian.PutUint64(id[8:], 1<<63|number)
	return id
}
