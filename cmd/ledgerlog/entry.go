package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/base/notation"
)

// An entry is an operation with its outcome, as the commands print it.
type entry struct {
	kind client.Kind

	Position        uint64       `json:"position"`
	Time            time.Time    `json:"time"`
	Outcome         string       `json:"outcome"`
	DeclinedAccount client.ID    `json:"declined_account,omitzero"`
	Duplicate       bool         `json:"duplicate,omitempty"`
	Ownership       uint64       `json:"ownership,omitempty"` // of the page of a party's feed
	Expired         bool         `json:"expired,omitempty"`   // only the receipt is kept
	Kind            string       `json:"kind,omitempty"`
	ID              client.ID    `json:"id"`
	Party           client.Party `json:"party,omitempty"` // in whose space the id lies

	Debit  client.ID `json:"debit,omitzero"`
	Credit client.ID `json:"credit,omitzero"`
	Amount int64     `json:"amount,omitempty"`

	Legs      []leg      `json:"legs,omitempty"`
	Expires   *time.Time `json:"expires,omitempty"` // of a hold or an adjustment
	Reference string     `json:"reference,omitempty"`
	RefersTo  client.ID  `json:"refers_to,omitzero"`

	Conditions []condition `json:"conditions,omitempty"`
	Sweep      *sweep      `json:"sweep,omitempty"`

	Hold          client.ID     `json:"hold,omitzero"`
	HoldParty     *client.Party `json:"hold_party,omitempty"`
	Action        string        `json:"action,omitempty"`
	HoldLegs      []leg         `json:"hold_legs,omitempty"`
	HoldReference string        `json:"hold_reference,omitempty"`

	Changes   []change   `json:"changes,omitempty"`
	Finish    bool       `json:"finish,omitempty"`
	Moved     []leg      `json:"moved,omitempty"` // by an adjustment or a guarded transaction
	Remainder *remainder `json:"remainder,omitempty"`

	Account        client.ID     `json:"account,omitzero"`
	IfVersion      *uint64       `json:"if_version,omitempty"`
	DebitsBlocked  *bool         `json:"debits_blocked,omitempty"`
	CreditsBlocked *bool         `json:"credits_blocked,omitempty"`
	Close          bool          `json:"close,omitempty"`
	AssignedTo     *client.Party `json:"assigned_to,omitempty"`

	Memo      string `json:"memo,omitempty"`
	MemoBytes []byte `json:"memo_bytes,omitempty"` // in place of a memo that is not UTF-8
	Currency  string `json:"currency,omitempty"`
	Overdraft *int64 `json:"overdraft,omitempty"`
	Writer    string `json:"writer,omitempty"`
	Front     string `json:"front,omitempty"`
}

type leg struct {
	Debit  client.ID `json:"debit"`
	Credit client.ID `json:"credit"`
	Amount int64     `json:"amount"`
}

func (l leg) String() string {
	return strconv.FormatInt(l.Amount, 10) + " from " + l.Debit.String() + " to " + l.Credit.String()
}

func legsOf(legs []client.Leg) []leg {
	shown := make([]leg, len(legs))
	for i := range legs {
		shown[i] = leg(legs[i])
	}
	return shown
}

func entryOf(r *client.Record) entry {
	op := &r.Op
	e := entry{
		kind: op.Kind, Position: r.Position, Time: time.Unix(0, r.Time).UTC(), Outcome: r.Outcome.String(), DeclinedAccount: r.DeclinedAccount,
		Kind: op.Kind.String(), ID: op.ID, Debit: op.Debit, Credit: op.Credit, Amount: op.Amount, Writer: r.Writer, Front: r.Front,
		Legs: legsOf(op.Legs), Reference: op.Reference, RefersTo: op.RefersTo, Hold: op.HoldID, HoldLegs: legsOf(r.HoldLegs), HoldReference: r.HoldReference,
		HoldParty: op.HoldParty, Party: r.Party,
	}
	if m := r.Remainder; m != nil {
		e.Remainder = &remainder{legsOf(m.Legs), m.Expires, m.Captured, m.Partial}
	}
	if op.Guard != nil {
		e.setGuard(op.Guard)
		e.Moved = legsOf(r.Moved())
	}
	if utf8.Valid(op.Memo) {
		e.Memo = string(op.Memo)
	} else {
		e.MemoBytes = op.Memo
	}
	switch a := op.Amendment; {
	case r.Expired():
		e.Expired, e.Kind = true, ""
	case op.Kind == client.KindOpenAccount:
		e.Currency, e.Overdraft = op.Currency.String(), &op.Overdraft
	case op.Kind == client.KindResolve:
		e.Action = op.Action.String()
	case op.Adjustment != nil:
		e.setAdjustment(op.Adjustment)
		e.Moved = legsOf(r.Moved())
	case op.Hold != nil:
		e.Expires = new(op.Hold.Expires.UTC())
	case op.Assignment != nil:
		e.Account, e.AssignedTo = op.Assignment.Account, &op.Assignment.Party
	case a != nil:
		e.Account, e.IfVersion, e.Overdraft = a.Account, a.IfVersion, a.Overdraft
		e.DebitsBlocked, e.CreditsBlocked, e.Close = a.DebitsBlocked, a.CreditsBlocked, a.Close
	}
	return e
}

func (e entry) String() string { return string(e.appendText(nil)) }

// appendText avoids package fmt for a plain transfer, since a statement may have millions.
func (e *entry) appendText(b []byte) []byte {
	b = strconv.AppendUint(append(b, '#'), e.Position, 10)
	b = appendAll(b, " ", notation.Time(e.Time), " ", e.verdict(), ": ", e.terms())
	if e.Party != 0 {
		b = fmt.Appendf(b, " of party %d", e.Party)
	}
	if len(e.Moved) > 0 && (e.Sweep != nil || e.kind == client.KindAdjust) {
		b = appendAll(b, ", moved", describeLegs(e.Moved))
	}
	if e.Remainder != nil {
		b = appendAll(b, ", ", e.Remainder.String())
	}
	b = appendQuoted(b, ", reference ", e.Reference+e.HoldReference)
	if e.RefersTo != (client.ID{}) {
		b = appendAll(b, ", refers to ", e.RefersTo.String())
	}
	b = appendQuoted(b, ", memo ", e.Memo+string(e.MemoBytes))
	b = appendQuoted(b, ", writer ", e.Writer)
	if e.Front != "" {
		b = appendAll(b, " through ", e.Front)
	}
	if e.Duplicate {
		b = append(b, " (already committed)"...)
	}
	return b
}

func appendAll(b []byte, texts ...string) []byte {
	for _, text := range texts {
		b = append(b, text...)
	}
	return b
}

// appendQuoted appends nothing for an empty text.
func appendQuoted(b []byte, label, text string) []byte {
	if text == "" {
		return b
	}
	return strconv.AppendQuote(append(b, label...), text)
}

// verdict is the outcome, with the account that caused it if one is named.
func (e *entry) verdict() string {
	if e.DeclinedAccount == (client.ID{}) {
		return e.Outcome
	}
	return fmt.Sprintf("%s (account %v)", e.Outcome, e.DeclinedAccount)
}

func (e *entry) terms() string {
	switch e.kind {
	case client.KindOpenAccount:
		return fmt.Sprintf("open %v in %s, %s", e.ID, e.Currency, overdraft(*e.Overdraft).describe())
	case client.KindTransfer:
		return leg{e.Debit, e.Credit, e.Amount}.String() + ", id " + e.ID.String()
	case client.KindTransaction, client.KindGuarded:
		what := "transaction"
		if e.Expires != nil {
			what = "hold until " + notation.Time(*e.Expires)
		} else if len(e.Legs) == 0 && e.Sweep == nil {
			what = "event"
		}
		return fmt.Sprintf("%s%s%s, id %v", what, describeLegs(e.Legs), e.describeGuard(), e.ID)
	case client.KindAdjust:
		return fmt.Sprintf("adjust hold %s [%s], id %v", e.holdName(), strings.Join(e.steps(), "; "), e.ID)
	case client.KindResolve:
		return fmt.Sprintf("%s hold %s%s, id %v", e.Action, e.holdName(), describeLegs(e.HoldLegs), e.ID)
	case client.KindAmend:
		return fmt.Sprintf("amend %v [%s], id %v", e.Account, strings.Join(e.changes(), "; "), e.ID)
	case client.KindAssign:
		return fmt.Sprintf("assign %v to %s, id %v", e.Account, partyName(*e.AssignedTo), e.ID)
	case client.KindCut:
		return fmt.Sprintf("cut, id %v", e.ID)
	case client.KindExpiry:
		return fmt.Sprintf("expiry of hold %v%s", e.ID, describeLegs(e.HoldLegs))
	case client.KindHoldEnd:
		return fmt.Sprintf("end of hold %v", e.ID)
	}
	return fmt.Sprintf("id %v, of which only this receipt is kept", e.ID)
}

func (e *entry) holdName() string {
	if e.HoldParty == nil {
		return e.Hold.String()
	}
	return fmt.Sprintf("%v of %s", e.Hold, partyName(*e.HoldParty))
}

func partyName(party client.Party) string {
	if party == 0 {
		return "no party"
	}
	return fmt.Sprintf("party %d", party)
}

func describeLegs(legs []leg) string {
	if len(legs) == 0 {
		return ""
	}
	texts := make([]string, len(legs))
	for i, leg := range legs {
		texts[i] = leg.String()
	}
	return " [" + strings.Join(texts, "; ") + "]"
}

// changes describes an amendment.
func (e *entry) changes() (changes []string) {
	state := map[bool]string{true: "blocked", false: "allowed"}
	if e.Overdraft != nil {
		changes = append(changes, overdraft(*e.Overdraft).describe())
	}
	if e.DebitsBlocked != nil {
		changes = append(changes, "debits "+state[*e.DebitsBlocked])
	}
	if e.CreditsBlocked != nil {
		changes = append(changes, "credits "+state[*e.CreditsBlocked])
	}
	if e.Close {
		changes = append(changes, "close")
	}
	if e.IfVersion != nil {
		changes = append(changes, fmt.Sprintf("if version %d", *e.IfVersion))
	}
	return changes
}
