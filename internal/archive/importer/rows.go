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
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
)

// This file turns the rows of the two files into operations.

const (
	accountID = iota
	accountCurrency
	accountOverdraft
	accountOpened
	accountParty
	accountBalance
)

var accountColumns = []column{
	accountID: {[]string{"id", "account"}, true}, accountCurrency: {[]string{"currency"}, true},
	accountOverdraft: {headings: []string{"overdraft"}}, accountOpened: {headings: []string{"opened"}}, accountParty: {headings: []string{"party"}},
	accountBalance: {headings: []string{"balance"}},
}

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
)

var paymentColumns = []column{
	paymentTime: {[]string{"time", "date"}, true}, paymentDebit: {[]string{"debit", "from"}, true}, paymentCredit: {[]string{"credit", "to"}, true},
	paymentAmount: {[]string{"amount"}, true}, paymentID: {headings: []string{"id"}}, paymentLeg: {headings: []string{"leg"}},
	paymentCurrency: {headings: []string{"currency"}}, paymentMemo: {headings: []string{"memo"}}, paymentReference: {headings: []string{"reference"}},
}

// An account is a row of the file of accounts.
type account struct {
	id            ledger.ID
	currency      ledger.Currency
	party         ledger.Party
	statesBalance bool
	balance       int64 // after all the history
	overdraft     int64
	opened        int64 // in Unix nanoseconds; zero for when the history begins
	line          int
}

func (a *account) opening() ledger.Op {
	return ledger.Op{Kind: ledger.OpenAccount, ID: a.id, Currency: a.currency, Overdraft: a.overdraft}
}

// readAccounts returns all the accounts, in the order of their opening.
func (o *Options) readAccounts(t *table) (accounts []account, _ error) {
	for {
		if found, err := t.next(); !found {
			slices.SortStableFunc(accounts, func(a, b account) int { return cmp.Compare(a.opened, b.opened) })
			return accounts, err
		}
		a, err := o.parseAccount(t)
		if err != nil {
			return nil, t.fault(err)
		}
		accounts = append(accounts, a)
	}
}

func (o *Options) parseAccount(t *table) (a account, err error) {
	a.line = t.line
	if a.id, err = parseID("id", t.word(accountID)); err != nil {
		return a, err
	}
	code := strings.ToUpper(t.word(accountCurrency))
	if len(code) != len(a.currency) {
		return a, fmt.Errorf("currency: give three letters, such as EUR, not %q", t.word(accountCurrency))
	}
	a.currency = ledger.Currency([]byte(code))
	if text := t.word(accountOverdraft); strings.EqualFold(text, "unlimited") {
		a.overdraft = ledger.Unlimited
	} else if a.overdraft, err = parseNumber(text, 63); err != nil {
		return a, fmt.Errorf(`overdraft: give a whole number of minor units, or "unlimited", not %q`, text)
	}
	party, err := parseNumber(t.word(accountParty), 16)
	if err != nil {
		return a, fmt.Errorf("party: give a number from 1 to 65535, or nothing, not %q", t.word(accountParty))
	}
	a.party = ledger.Party(party)
	if text := t.word(accountBalance); text != "" {
		a.statesBalance = true
		if a.balance, err = strconv.ParseInt(text, 10, 64); err != nil {
			return a, fmt.Errorf("balance: %q is not a whole number of minor units: for 25.00, write 2500", text)
		}
	}
	if text := t.word(accountOpened); text != "" {
		if a.opened, err = o.parseTime(text, 0); err != nil {
			return a, fmt.Errorf("opened: %w", err)
		}
	}
	return a, new(a.opening()).Validate()
}

// parseNumber reads a number that is not negative. An empty text is zero.
func parseNumber(text string, bits int) (int64, error) {
	n, err := strconv.ParseUint(cmp.Or(text, "0"), 10, bits)
	return int64(n), err
}

func parseID(field, text string) (ledger.ID, error) {
	id, err := streamcodec.ParseID(text)
	if err != nil {
		err = fmt.Errorf("%s: %w", field, err)
	}
	return id, err
}

// parseTime returns Unix nanoseconds. A local time comes twice when clocks go back. It then means the first that is not before a given time.
func (o *Options) parseTime(text string, notBefore int64) (int64, error) {
	var t time.Time
	var ok bool
	if o.Zone != nil {
		t, ok = notation.ParseLocalTime(text, o.Zone)
	}
	if ok {
		t = firstWithSameClock(t, notBefore)
	} else {
		t, ok = notation.ParseTime(text)
	}
	switch {
	case !ok:
		if _, isLocal := notation.ParseLocalTime(text, time.UTC); isLocal {
			return 0, fmt.Errorf("%q has no time zone: name one with --zone, such as UTC or Europe/Berlin", text)
		}
		return 0, fmt.Errorf("%q is not a time: write the year first, as in 2024-03-31 17:00:00 or 2024-03-31T17:00:00Z", text)
	case t.After(o.Now):
		return 0, fmt.Errorf("%q is in the future", text)
	case t.Unix() <= 0:
		return 0, fmt.Errorf("%q is too early: times begin in 1970", text)
	}
	return t.UnixNano(), nil
}

func firstWithSameClock(t time.Time, notBefore int64) time.Time {
	for _, other := range [...]time.Time{t.Add(-time.Hour), t, t.Add(time.Hour)} {
		if other.Hour() == t.Hour() && other.UnixNano() >= notBefore {
			return other
		}
	}
	return t
}

// A payment is one or more rows of the history.
type payment struct {
	id              ledger.ID // zero if the file gives none
	time            int64
	legs            []ledger.Leg
	memo, reference string
	line            int // of the first row
}

// A history reads the payments of a file in order.
type history struct {
	*table     // nil if there is no file
	options    *Options
	currencies map[ledger.ID]ledger.Currency // of the accounts, if the file has a column to check

	ahead    payment // the row that has been read but not returned; it has no legs at the file's end
	aheadLeg int64   // that row's number as a leg, or zero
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
	if h.aheadLeg > 1 {
		return false, h.fault(fmt.Errorf("leg %d follows no leg %d: number a payment's legs from 1, on consecutive lines", h.aheadLeg, h.aheadLeg-1))
	}
	for last := h.aheadLeg; ; last++ {
		if err := h.readAhead(); err != nil {
			return last == 0, err // the faulty line may be another leg
		} else if len(h.ahead.legs) == 0 || last == 0 || h.aheadLeg != last+1 {
			return true, nil
		}
		if next := &h.ahead; differs(next.id, p.id) || next.time != p.time || differs(next.memo, p.memo) || differs(next.reference, p.reference) {
			return false, h.fault(fmt.Errorf("this leg has another id, time, memo or reference than leg 1 on line %d: a payment has one of each", p.line))
		}
		p.legs = append(p.legs, h.ahead.legs...)
	}
}

// differs allows a later leg to leave a field out.
func differs[T comparable](later, first T) bool { return later != *new(T) && later != first }

func (h *history) readAhead() error {
	h.ahead.legs = h.ahead.legs[:0]
	if h.table == nil {
		return nil
	} else if found, err := h.next(); !found {
		return err
	}
	if err := h.parseRow(); err != nil {
		return h.fault(err)
	}
	return nil
}

func (h *history) parseRow() (err error) {
	p := &h.ahead
	if text := h.word(paymentTime); text != h.timeText || p.line == 0 {
		before := p.time
		if p.time, err = h.options.parseTime(text, before); err != nil {
			return fmt.Errorf("time: %w", err)
		} else if p.time < before {
			return fmt.Errorf("%q is earlier than %q on line %d: sort the file by time, oldest first", text, h.timeText, p.line)
		}
		h.timeText = text
	}
	p.id, p.line, p.memo, p.reference = ledger.ID{}, h.line, h.text(paymentMemo), h.word(paymentReference)
	if text := h.word(paymentID); text != "" {
		if p.id, err = parseID("id", text); err != nil {
			return fmt.Errorf("%w; or call the column reference", err)
		}
	}
	if h.aheadLeg, err = parseNumber(h.word(paymentLeg), 16); err != nil {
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
		if own, known := h.currencies[leg.Debit]; known && !strings.EqualFold(stated, own.String()) {
			return leg, fmt.Errorf("the currency is %q, and account %s has %v", stated, h.word(paymentDebit), own)
		}
	}
	return leg, nil
}

// append encodes a payment, which is a transfer if it can be.
func (p *payment) append(b []byte) ([]byte, error) {
	if leg := p.legs[0]; len(p.legs) == 1 && p.reference == "" {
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
