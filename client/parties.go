package client

import (
	"context"
	"errors"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A Party is the number in a certificate whose holder has limited rights, such as a bank that connects directly. Zero is no party.
//
// A party debits and reads only the accounts that are assigned to it, and may credit any. It ends only the holds that pay it alone.
// Its ids lie in a space of its own, so an id is unique only together with [Record.Party]. Every read shows a party its own
// records, and the applied records of others that touch its accounts, with only the legs that do.
type Party = ledger.Party

// An Assign gives an account to a party, in place of any other. The party can then debit the account, and read all its history.
type Assign struct {
	ID      ID // the idempotency key
	Account ID
	Party   Party   // zero leaves the account with no party
	Memo    []byte  // optional; at most MaxMemoBytes
	After   *uint64 // optional, as in [Transfer]
}

// An Assignment is the part of an [Assign] for which an [Op] has no other field.
type Assignment struct {
	Account ID
	Party   Party
}

// Op returns the assignment as an operation for [Client.Submit].
func (a Assign) Op() Op {
	return Op{Kind: KindAssign, ID: a.ID, Assignment: &Assignment{a.Account, a.Party}, Memo: a.Memo, After: a.After}
}

// Assign gives an account to a party. It needs the admin role. The receipt and the errors are those of [Client.Transfer].
func (c *Client) Assign(ctx context.Context, assign Assign) (Receipt, error) {
	return c.submitOne(ctx, assign.Op())
}

func (op *Op) assign() (ledger.Op, error) {
	if op.Assignment == nil {
		return ledger.Op{}, errors.New("the Assignment is missing")
	}
	return ledger.NewAssign(ledger.ID(op.ID), ledger.AssignTerms{Account: ledger.ID(op.Assignment.Account), Party: op.Assignment.Party, Memo: op.Memo})
}

// A ReassignedError ends a party's read of the log, because an assignment has outdated the pages that the party has had.
// Discard what those pages showed of the Accounts. For each that the party owns now, read its statement through the position
// before Next. Then resume with Next and Ownership. If Next is zero, discard everything, and begin a new feed.
type ReassignedError struct {
	Accounts  []ID // at most 64; the resumed read fails again if there are more
	Next      uint64
	Ownership uint64
	message   string
}

func (e *ReassignedError) Error() string { return e.message }

func reassignedError(f *pb.Failure) error {
	advice := f.GetReassigned()
	e := &ReassignedError{Next: advice.GetNext(), Ownership: advice.GetOwnership(), message: f.GetMessage()}
	for _, text := range advice.GetAccounts() {
		account, err := ParseID(text)
		if err != nil {
			return &ReassignedError{message: f.GetMessage()}
		}
		e.Accounts = append(e.Accounts, account)
	}
	return e
}

// LookupsOf is [Client.LookupsAfter] for a party's ids, which no other party may look up. after may be nil.
func (c *Client) LookupsOf(ctx context.Context, party Party, ids []ID, after *uint64) (records []*Record, position uint64, err error) {
	traits := callTraits{variant: variant{space: space{party, true}}}
	traits.after.add(after)
	return await(ctx, c, func(deadline time.Time, done func([]*Record, uint64, error)) callRef {
		return c.readWith(traits, pb.Verb_VERB_LOOKUPS, deadline, ids, &lookup{done, c, ctx, deadline, traits.after})
	})
}

// GetHoldOf is [Client.GetHold] for a hold that a party has made, or with zero, that no party has.
// Another party finds the hold only if it touches one of its accounts.
func (c *Client) GetHoldOf(ctx context.Context, party Party, id ID) (hold *HoldStatus, position uint64, err error) {
	return c.getHold(ctx, space{party, true}, id)
}

// A space says whose ids a read has. The zero value stands for the caller's own.
type space struct {
	party Party
	named bool
}

func (s space) field() *uint32 {
	if !s.named {
		return nil
	}
	return new(uint32(s.party))
}
