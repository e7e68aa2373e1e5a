package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// An [Amend] changes an account's overdraft or blocks, or closes the account. Only the API checks that its writer is an admin.
//
//	terms: account, fields, uvarint(version), uvarint(overdraft+1), uvarint(len(memo)), memo
//
// The byte of fields says which are set. A number that is not set is zero.

// AmendTerms are the body of an [Amend]. A field that is nil stays as it is.
type AmendTerms struct {
	Account        ID
	IfVersion      *uint64 // if set, the amendment applies only to this [Account.Version]
	Overdraft      *int64  // may be Unlimited, or less than the account is using
	DebitsBlocked  *bool
	CreditsBlocked *bool
	Close          bool
	Memo           []byte
}

// The bits of an amendment's byte of fields. Each block has two: whether it is set, and above that its value.
const (
	setsDebitsBlocked  = 1 << 0
	setsCreditsBlocked = 1 << 2
	setsOverdraft      = 1 << 4
	checksVersion      = 1 << 5
	closesAccount      = 1 << 6

	setsBlocks = setsDebitsBlocked | setsCreditsBlocked
	anyChange  = setsBlocks | setsOverdraft | closesAccount
)

// NewAmend returns a valid operation, or an error that names the field at fault.
func NewAmend(id ID, t AmendTerms) (Op, error) {
	fields := blockBits(t.DebitsBlocked, setsDebitsBlocked) | blockBits(t.CreditsBlocked, setsCreditsBlocked)
	var version, limit uint64
	if t.IfVersion != nil {
		fields, version = fields|checksVersion, *t.IfVersion
	}
	if t.Overdraft != nil {
		fields, limit = fields|setsOverdraft, uint64(*t.Overdraft)+1
	}
	if t.Close {
		fields |= closesAccount
	}
	switch {
	case t.Account == ID{}:
		return Op{}, errors.New("the account is missing or all zeros")
	case t.Overdraft != nil && *t.Overdraft < Unlimited:
		return Op{}, negativeOverdraft(*t.Overdraft)
	case fields&anyChange == 0:
		return Op{}, errors.New("the amendment changes nothing: set an overdraft or a block, or close the account")
	}
	terms := binary.AppendUvarint(binary.AppendUvarint(append(t.Account[:], fields), version), limit)
	return newOp(Amend, id, terms, t.Memo)
}

func blockBits(blocked *bool, sets byte) byte {
	switch {
	case blocked == nil:
		return 0
	case *blocked:
		return sets | sets<<1
	}
	return sets
}

func blockOf(fields, sets byte) *bool {
	if fields&sets == 0 {
		return nil
	}
	return new(fields&(sets<<1) != 0)
}

// Amend returns the terms of a valid [Amend].
func (op *Op) Amend() AmendTerms {
	fields := op.terms[idBytes]
	version, rest, _ := uvarint(op.terms[idBytes+1:])
	limit, _, _ := uvarint(rest)
	t := AmendTerms{
		Account: ID(op.terms), Close: fields&closesAccount != 0, Memo: op.Memo,
		DebitsBlocked: blockOf(fields, setsDebitsBlocked), CreditsBlocked: blockOf(fields, setsCreditsBlocked),
	}
	if fields&checksVersion != 0 {
		t.IfVersion = &version
	}
	if fields&setsOverdraft != 0 {
		t.Overdraft = new(int64(limit - 1))
	}
	return t
}

func (op *Op) decodeAmend(b []byte) (rest []byte, ok bool) {
	if len(b) <= idBytes {
		return nil, false
	}
	fields := b[idBytes]
	version, rest, _ := uvarint(b[idBytes+1:])
	limit, rest, _ := uvarint(rest)
	rest, ok = op.keepTerms(b, rest)
	known := anyChange | checksVersion | fields&setsBlocks<<1
	validFields := fields&anyChange != 0 && fields&^known == 0
	unsetAreZero := (fields&checksVersion != 0 || version == 0) && (fields&setsOverdraft != 0 || limit == 0)
	validValues := ID(b) != ID{} && limit <= 1<<63 && unsetAreZero
	return rest, ok && validFields && validValues
}

func (op *Op) describeAmend() string {
	t := op.Amend()
	return fmt.Sprintf("account=%v%s%s%s%s close=%t memo=%q", t.Account, describeSet("if_version", t.IfVersion), describeSet("overdraft", t.Overdraft),
		describeSet("debits_blocked", t.DebitsBlocked), describeSet("credits_blocked", t.CreditsBlocked), t.Close, t.Memo)
}

func describeSet[T any](key string, value *T) string {
	if value == nil {
		return ""
	}
	return fmt.Sprintf(" %s=%v", key, *value)
}

// An amendment is a row of the table of amended accounts. The table repeats the controls that are in
// the accounts' standings, in a form that has snapshots.
type amendment struct {
	account Ordinal
	controls
}

func (a *Accounts) decideAmend(d *Decision, op *Op) Outcome {
	t := op.Amend()
	o := a.find(&t.Account)
	if o == 0 {
		return UnknownAccount
	}
	s := a.standingOf(o)
	switch {
	case s.bars&closed != 0:
		return AccountClosed
	case t.IfVersion != nil && *t.IfVersion != s.version:
		return VersionConflict
	case t.Close && (a.Balance(o) != 0 || s.holds > 0):
		return AccountNotEmpty
	}
	next := controls{overdraft: s.overdraftOr(a.directory.overdraft(a.directory.checked(o))), version: s.version + 1}
	if t.Overdraft != nil {
		next.overdraft = *t.Overdraft
	}
	next.bars = s.bars.with(debitsBlocked, t.DebitsBlocked).with(creditsBlocked, t.CreditsBlocked).with(closed, &t.Close)
	d.amended = amendment{o, next}
	return Applied
}

// with sets or clears one bar, unless the value is nil.
func (b bars) with(bar bars, value *bool) bars {
	switch {
	case value == nil:
		return b
	case *value:
		return b | bar
	}
	return b &^ bar
}

func (a *Accounts) amend(next amendment) {
	r := a.checkedRow(next.account)
	s, existed := a.editStanding(next.account, r)
	var before uint64
	if existed {
		before = s.hash(next.account)
	}
	next.row = s.row
	if s.version == 0 {
		next.row = uint32(a.amendments.length)
	}
	s.controls = next.controls
	a.endEdit(next.account, r, s, before, s.hash(next.account))
	a.amendments.set(int(next.row), next)
}
