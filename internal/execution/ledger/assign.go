package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// An [Assign] gives an account to a [Party], or takes the account back. Only the API checks that its writer is an admin.
//
//	terms: account, uvarint(party), uvarint(len(memo)), memo

// AssignTerms are the body of an [Assign].
type AssignTerms struct {
	Account ID
	Party   Party // zero leaves the account with no party
	Memo    []byte
}

// NewAssign returns a valid operation, or an error that names the field at fault.
func NewAssign(id ID, t AssignTerms) (Op, error) {
	if t.Account == (ID{}) {
		return Op{}, errors.New("the account is missing or all zeros")
	}
	return newOp(Assign, id, binary.AppendUvarint(t.Account[:], uint64(t.Party)), t.Memo)
}

// Assign returns the terms of a valid [Assign].
func (op *Op) Assign() AssignTerms {
	party, _, _ := readParty(op.terms[idBytes:])
	return AssignTerms{Account: ID(op.terms), Party: party, Memo: op.Memo}
}

func (op *Op) decodeAssign(b []byte) (rest []byte, ok bool) {
	_, rest, _ = readParty(b[min(idBytes, len(b)):])
	rest, ok = op.keepTerms(b, rest)
	return rest, ok && ID(b) != ID{}
}

func (op *Op) describeAssign() string {
	t := op.Assign()
	return fmt.Sprintf("account=%v party=%d memo=%q", t.Account, t.Party, t.Memo)
}

// decideAssign takes a closed account too, so that a party can be given its history.
func (a *Accounts) decideAssign(d *Decision, op *Op) Outcome {
	t := op.Assign()
	o := a.find(&t.Account)
	if o == 0 {
		return UnknownAccount
	}
	d.assigned = assignment{o, t.Party}
	return Applied
}
