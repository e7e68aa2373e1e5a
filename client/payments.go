package client

import (
	"context"
	"errors"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A Leg moves an amount between two accounts of one currency.
type Leg struct {
	Debit, Credit ID    // who pays, and who is paid
	Amount        int64 // in minor units; positive
}

// A Transaction applies all of its legs or none, with one id, one position and one outcome. Limits apply
// to each account's net change, so a circle of debts settles in any order.
type Transaction struct {
	ID        ID      // the idempotency key, as in [Transfer]; a retry must have the same legs in the same order
	Legs      []Leg   // at most MaxLegs, which may differ in currency; with none, the transaction is a plain event
	Memo      []byte  // optional; at most MaxMemoBytes
	Reference string  // optional, for your reports; at most MaxReferenceBytes, and not indexed
	RefersTo  ID      // optional, such as the payment that this one returns; neither checked nor indexed
	Hold      *Hold   // if set, the transaction only reserves its money
	After     *uint64 // optional, as in [Transfer]
}

// A Hold makes a transaction reserve each account's net debit, and move nothing until a [Resolve] posts it.
type Hold struct {
	// Expires is the log's time from which the hold can't be resolved. The cluster then frees the money.
	// It is part of the transaction's body, so store it with the id, and give the same time in every retry.
	Expires time.Time
}

// Op returns the transaction as an operation for [Client.Submit].
func (t Transaction) Op() Op {
	return Op{Kind: KindTransaction, ID: t.ID, Legs: t.Legs, Memo: t.Memo, Reference: t.Reference, RefersTo: t.RefersTo, Hold: t.Hold, After: t.After}
}

// Transact commits a transaction, or a hold. If the ledger declines it, the receipt's DeclinedAccount
// names the account at fault. The receipt and the errors are otherwise those of [Client.Transfer].
func (c *Client) Transact(ctx context.Context, transaction Transaction) (Receipt, error) {
	return c.submitOne(ctx, transaction.Op())
}

// An Action is what a [Resolve] does to a hold.
type Action uint8

// The actions.
const (
	Post = Action(ledger.Post) // move the money of all the legs, whatever limits or blocks have been set since
	Void = Action(ledger.Void) // free the money
)

func (a Action) String() string { return ledger.Action(a).String() }

// A Resolve ends a hold. The first ending wins, and a later one gets [HoldPosted], [HoldVoided] or [HoldExpired].
// Wait for the hold's receipt first, or put both in one call: a Resolve that overtakes its hold gets [UnknownHold].
type Resolve struct {
	ID   ID // the idempotency key, which differs from the hold's
	Hold ID // of the transaction that made the hold
	// HoldParty is the party that made the hold, as in its [Record.Party]. If it is nil, the hold is in the same space of ids as the resolve.
	HoldParty *Party
	Action    Action
	Memo      []byte  // optional; at most MaxMemoBytes
	After     *uint64 // optional, as in [Transfer]
}

// Op returns the resolve as an operation for [Client.Submit].
func (r Resolve) Op() Op {
	return Op{Kind: KindResolve, ID: r.ID, HoldID: r.Hold, HoldParty: r.HoldParty, Action: r.Action, Memo: r.Memo, After: r.After}
}

// Resolve posts or voids a hold. The receipt and the errors are those of [Client.Transfer].
func (c *Client) Resolve(ctx context.Context, resolve Resolve) (Receipt, error) {
	return c.submitOne(ctx, resolve.Op())
}

// An Amend changes an account's terms, for every operation at a later position. A field that is nil stays as it is.
type Amend struct {
	ID             ID // the idempotency key
	Account        ID
	IfVersion      *uint64 // if set, the amendment applies only to this [Account.Version]
	Overdraft      *int64  // may be Unlimited, or less than the account is using
	DebitsBlocked  *bool   // an admin may still debit a blocked account
	CreditsBlocked *bool
	Close          bool    // for good; it needs a balance of zero, and no open hold on either side
	Memo           []byte  // optional; at most MaxMemoBytes
	After          *uint64 // optional, as in [Transfer]
}

// An Amendment is the part of an [Amend] for which an [Op] has no other field.
type Amendment struct {
	Account                       ID
	IfVersion                     *uint64
	Overdraft                     *int64
	DebitsBlocked, CreditsBlocked *bool
	Close                         bool
}

// Op returns the amendment as an operation for [Client.Submit].
func (a Amend) Op() Op {
	terms := Amendment{a.Account, a.IfVersion, a.Overdraft, a.DebitsBlocked, a.CreditsBlocked, a.Close}
	return Op{Kind: KindAmend, ID: a.ID, Amendment: &terms, Memo: a.Memo, After: a.After}
}

// Amend changes or closes an account. It needs the admin role. The receipt and the errors are those of [Client.Transfer].
func (c *Client) Amend(ctx context.Context, amend Amend) (Receipt, error) {
	return c.submitOne(ctx, amend.Op())
}

// A HoldStatus is what the cluster knows of a hold. At least one of its records is set.
type HoldStatus struct {
	Record *Record // the transaction, for [Record.Remaining]; nil if the hold has ended, and this record has expired from history and is not archived
	End    *Record // the Resolve, Adjust or expiry; nil while the hold is open
}

// A HoldState says whether a hold has ended, and how.
type HoldState string

// The states of a hold.
const (
	StateOpen    HoldState = "open"
	StatePosted  HoldState = "posted"
	StateVoided  HoldState = "voided"
	StateExpired HoldState = "expired"
)

// State returns the hold's state.
func (h *HoldStatus) State() HoldState {
	switch {
	case h.End == nil:
		return StateOpen
	case h.End.Op.Kind == KindExpiry:
		return StateExpired
	case h.End.Op.Action == Post, h.End.Remainder != nil && h.End.Remainder.Captured:
		return StatePosted
	}
	return StateVoided
}

// GetHold finds a hold by the id of its transaction. The read is linearizable, like [Client.Balance].
// The result is nil if no hold has the id, or if the hold's ending has expired from history and no archive has it.
func (c *Client) GetHold(ctx context.Context, id ID) (hold *HoldStatus, position uint64, err error) {
	return c.getHold(ctx, space{}, id)
}

func (c *Client) getHold(ctx context.Context, in space, id ID) (hold *HoldStatus, position uint64, err error) {
	hold, position, err = first(await(ctx, c, func(deadline time.Time, done func([]*HoldStatus, uint64, error)) callRef {
		traits := callTraits{variant: variant{verb: pb.Verb_VERB_HOLDS, space: in}}
		return c.batcher.enqueue(pb.Verb_VERB_LOOKUPS, c.deadlineOrDefault(deadline), traits, 1, len(id), holdsFunc(done),
			func(b []byte) []byte { return append(b, id[:]...) })
	}))
	if errors.Is(err, errAskArchive) {
		return c.archivedHold(ctx, in, id)
	}
	return hold, position, err
}
