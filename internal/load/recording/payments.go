package recording

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sort"
	"time"
)

// Payments say which of a script's operations are of the kinds that cluster versions 5 and 7 added. The zero value has none.
type Payments struct {
	// These are shares of the first-time writes. The rest are transfers.
	Transactions float64 `json:"transactions" toml:"transactions"`
	Holds        float64 `json:"holds" toml:"holds"`
	Amendments   float64 `json:"amendments" toml:"amendments"`
	// Legs is the most legs in a transaction or a hold. Zero gives each exactly one.
	Legs int `json:"legs" toml:"legs"`
	// These are shares of the holds. An abandoned hold expires, and a contested hold gets both a post and a void. The rest are posted.
	Voided    float64 `json:"voided" toml:"voided"`
	Abandoned float64 `json:"abandoned" toml:"abandoned"`
	Contested float64 `json:"contested" toml:"contested"`
	// Adjusted is the share of holds that get an adjustment. Guarded is that of transactions and holds that have a [Guard].
	Adjusted float64 `json:"adjusted" toml:"adjusted"`
	Guarded  float64 `json:"guarded" toml:"guarded"`
	// HoldSeconds is the time from a hold to its deadline, and ResolveSeconds the time from a hold to its resolve.
	HoldSeconds    float64 `json:"hold_seconds" toml:"hold_seconds"`
	ResolveSeconds float64 `json:"resolve_seconds" toml:"resolve_seconds"`
	// CutSeconds is the time between cuts, at the run's first rate. Zero makes none.
	CutSeconds float64 `json:"cut_seconds" toml:"cut_seconds"`
}

// Pace says when a run sends each operation, and as whom. A hold's deadline then follows from the hold's number.
// Without a pace, a script has only openings and transfers.
type Pace struct {
	First     uint64  `json:"first"`      // the number of the run's first call
	Began     int64   `json:"began"`      // by [Now]
	PerSecond float64 `json:"per_second"` // calls
	Writer    string  `json:"writer"`     // the name in the certificate
	Admin     bool    `json:"admin"`      // the writer has the admin role

	Changes []PaceChange `json:"changes,omitempty"` // in order of their numbers
}

// A PaceChange sets the rate of calls from one call on.
type PaceChange struct {
	First     uint64  `json:"first"`   // the number of that call
	Seconds   float64 `json:"seconds"` // from the run's beginning to that call
	PerSecond float64 `json:"per_second"`
}

// Latest returns the last change, or else the initial pace.
func (p *Pace) Latest() PaceChange { return p.at(p.Changes, math.MaxUint64) }

// at returns the rate that is in force at call n.
func (p *Pace) at(changes []PaceChange, n uint64) PaceChange {
	if i := sort.Search(len(changes), func(i int) bool { return changes[i].First > n }); i > 0 {
		return changes[i-1]
	}
	return PaceChange{First: p.First, PerSecond: p.PerSecond}
}

// ChangePace adds a change to a script that is in use. The change must lie beyond every operation that has been
// computed so far, and beyond every earlier change. Only one goroutine may call it.
func (s *Script) ChangePace(change PaceChange) {
	s.paceChanges.Store(new(append(slices.Clip(*s.paceChanges.Load()), change)))
}

// secondsTo returns when call n is expected, from the run's beginning.
func (s *Script) secondsTo(n uint64) float64 {
	pace := s.Shape.Pace.at(*s.paceChanges.Load(), n)
	return pace.Seconds + float64(n-pace.First)/pace.PerSecond
}

// maxLegs is the most that the API allows.
const maxLegs = 256

func (p Payments) validate() error {
	for _, shares := range [][3]float64{{p.Transactions, p.Holds, p.Amendments}, {p.Voided, p.Abandoned, p.Contested}, {p.Adjusted}, {p.Guarded}} {
		if !(slices.Min(shares[:]) >= 0 && shares[0]+shares[1]+shares[2] <= 1) {
			return errors.New("payments: transactions, holds and amendments are shares, and together at most 1; so are voided, abandoned and contested; adjusted and guarded are shares too")
		}
	}
	switch {
	case p.Legs < 0 || p.Legs > maxLegs:
		return errors.New("payments.legs must be between 0 and 256")
	case !(min(p.HoldSeconds, p.ResolveSeconds, p.CutSeconds) >= 0):
		return errors.New("payments: hold_seconds, resolve_seconds and cut_seconds cannot be negative")
	case p.Holds > 0 && p.HoldSeconds == 0:
		return errors.New("payments.holds needs hold_seconds")
	}
	return nil
}

// A Kind is what an operation does.
type Kind uint8

// The kinds. The last five follow from a hold, and only the cluster writes the last two.
const (
	Opening Kind = iota
	Transfer
	Transaction
	Amend
	MakeCut
	Hold
	Post
	Void
	Adjust
	Expiry
	HoldEnd
)

// sequelStride separates the number of a hold from the numbers of the operations that follow from that hold.
const sequelStride = Unsent / 8

// Sequel returns the number of a hold's post, void, adjustment, expiry or end.
func Sequel(hold uint64, kind Kind) uint64 { return hold + uint64(kind-Hold)*sequelStride }

// HoldOf is the inverse of Sequel. It leaves the number of any other operation that is sent as it is.
func HoldOf(n uint64) uint64 { return n % sequelStride }

// HasPayments reports whether the script may have other kinds than openings and transfers.
func (s *Script) HasPayments() bool { return s.Shape.Pace.First != 0 }

// fraction returns a number in [0, 1) for each of an operation's independent choices.
func (s *Script) fraction(n, choice uint64) float64 {
	return float64(Hash(s.termsKey+1+choice, n)>>11) / (1 << 53)
}

// Kind returns the kind of operation n.
func (s *Script) Kind(n uint64) Kind {
	p, pace := &s.Shape.Payments, &s.Shape.Pace
	switch {
	case n < s.Shape.Accounts:
		return Opening
	case !s.HasPayments() || n < pace.First || n >= Sequel(0, HoldEnd+1):
		return Transfer
	case n >= sequelStride:
		return Hold + Kind(n/sequelStride)
	case p.CutSeconds > 0 && (n+1-pace.First)%uint64(max(p.CutSeconds*pace.PerSecond, 1)) == 0:
		return MakeCut
	}
	switch draw := s.fraction(n, 0); {
	case draw < p.Holds:
		return Hold
	case draw < p.Holds+p.Transactions:
		return Transaction
	case draw < p.Holds+p.Transactions+p.Amendments:
		return Amend
	}
	return Transfer
}

// Resolves reports which resolves the load sends for a hold.
func (s *Script) Resolves(hold uint64) (post, void bool) {
	p, draw := &s.Shape.Payments, s.fraction(hold, 1)
	return draw >= p.Abandoned+p.Voided, draw >= p.Abandoned && draw < p.Abandoned+p.Voided+p.Contested
}

// A Payment is an operation that is neither an opening nor a transfer. The fields of other kinds are zero.
type Payment struct {
	Kind Kind
	ID   ID // for an Expiry or a HoldEnd, the hold's
	Legs []Leg
	Memo []byte

	Expires    int64 // of a Hold, in Unix nanoseconds
	Hold       ID    // of a Post, a Void or an Adjust
	Amendment  Amendment
	Adjustment Adjustment
	Guard      Guard // of a Transaction or a Hold
}

// A Leg is one movement of money.
type Leg struct {
	Debit, Credit ID
	Amount        int64
}

// An Amendment sets all of an account's terms.
type Amendment struct {
	Account                              ID
	Overdraft                            int64
	DebitsBlocked, CreditsBlocked, Close bool
	IfUnamended                          bool // it applies only to version 0
}

// Payment sets p to operation n, and reuses p's memory. A Changed body has another memo, so a cut has none.
func (s *Script) Payment(n uint64, body Body, p *Payment) {
	*p = Payment{Kind: s.Kind(n), ID: s.ID(n), Legs: p.Legs[:0], Memo: p.Memo[:0]}
	switch p.Kind {
	case Hold:
		p.Expires = s.deadline(n)
		fallthrough
	case Transaction:
		p.Legs = s.appendLegs(p.Legs, n)
		p.Guard = s.guard(n, p)
	case Adjust:
		p.Hold, p.Adjustment = s.ID(HoldOf(n)), s.adjustment(HoldOf(n), s.Legs(n))
	case Amend:
		p.Amendment = s.amendment(n)
	case Post, Void:
		p.Hold = s.ID(HoldOf(n))
	default:
		p.ID = s.ID(HoldOf(n))
		return
	}
	p.Memo = s.appendMemo(p.Memo, n)
	if body == Changed && len(p.Memo) == 0 {
		p.Memo = append(p.Memo, 0)
	} else if body == Changed {
		p.Memo[0]++
	}
}

func (s *Script) deadline(hold uint64) int64 {
	return s.Shape.Pace.Began + int64((s.secondsTo(hold)+s.Shape.Payments.HoldSeconds)*float64(time.Second))
}

// appendLegs draws each leg as a transfer is drawn. In half of the transactions, each payee pays the next leg, so that net changes matter.
func (s *Script) appendLegs(legs []Leg, n uint64) []Leg {
	count, chained := 1, s.fraction(n, 2) < 0.5
	if most := s.Shape.Payments.Legs; most > 0 {
		count = int(s.fraction(n, 3) * float64(most+1))
	}
	for i := range count {
		t := s.Terms(n+uint64(i)<<OperationBits, Original)
		legs = append(legs, Leg{s.ID(t.Debit), s.ID(t.Credit), t.Amount})
		if chained && i > 0 {
			legs[i].Debit = legs[i-1].Credit
		}
	}
	return legs
}

// amendment changes the terms of a popular account, or tries to close any account.
func (s *Script) amendment(n uint64) Amendment {
	draw := Hash(s.termsKey, n)
	a := Amendment{
		Account: s.ID(s.PickAccount(Hash(draw, 0))), Overdraft: [...]int64{Unlimited, Unlimited, 1_000_000_000, 0}[draw&3],
		DebitsBlocked: draw>>2&7 == 0, CreditsBlocked: draw>>5&7 == 0, IfUnamended: draw>>8&7 == 0, Close: draw>>11&7 == 0,
	}
	if a.Close {
		a.Account = s.ID(Below(draw, s.Shape.Accounts))
	}
	return a
}

// IdentifyPayment is [Script.Identify] for a record of another kind. It also compares the legs of any hold that the record ends,
// unless an adjustment may have changed those. The checker's model then computes them, and the digests of cuts cover them.
func (s *Script) IdentifyPayment(p *Payment, outcome Outcome, holdLegs []Leg) (n uint64, body Body) {
	n, ok := s.number(p.ID)
	if !ok {
		return fingerprint(p.ID), Foreign
	}
	if p.Kind >= Expiry {
		n = Sequel(HoldOf(n), p.Kind)
	}
	var want Payment
	if endsHold := p.Kind > Hold && p.Kind != HoldEnd && outcome == Applied; endsHold {
		s.Payment(HoldOf(n), Original, &want)
		if p.Kind != Adjust && s.IsAdjusted(HoldOf(n)) {
			want.Legs = slices.Clone(holdLegs)
		}
	}
	if !slices.Equal(holdLegs, want.Legs) {
		return n, Garbled
	}
	for _, body := range [...]Body{Original, Changed} {
		s.Payment(n, body, &want)
		if p.equal(&want) {
			return n, body
		}
	}
	return n, Garbled
}

// Party returns where transaction n, or its hold, first names an account: 1 for the first leg's debit, 2 for its credit, and so on.
// The zero id gives zero, and an id that no leg names gives a number beyond the last leg's.
func (s *Script) Party(n uint64, account ID) uint16 {
	if account == (ID{}) {
		return 0
	}
	var parties []ID
	for _, leg := range s.Legs(n) {
		parties = append(parties, leg.Debit, leg.Credit)
	}
	return uint16(1 + slices.Index(append(parties, account), account))
}

func (p *Payment) equal(q *Payment) bool {
	return p.Kind == q.Kind && p.ID == q.ID && p.Expires == q.Expires && p.Hold == q.Hold && p.Amendment == q.Amendment &&
		p.Adjustment == q.Adjustment && p.Guard == q.Guard && slices.Equal(p.Legs, q.Legs) && bytes.Equal(p.Memo, q.Memo)
}

// An Account is all that a read shows of an account.
type Account struct {
	ID                                    ID
	Currency                              [3]byte
	Overdraft, Balance, Held              int64
	Version                               uint64
	DebitsBlocked, CreditsBlocked, Closed bool
	Party                                 uint16
}

// Holding returns what a recording keeps of a read of account n.
func (s *Script) Holding(n uint64, a Account) Holding {
	h := Holding{Found: true, Balance: a.Balance}
	if a != (Account{ID: a.ID, Currency: a.Currency, Overdraft: a.Overdraft, Balance: a.Balance}) {
		h.Standing = uint32(Sum(0).Account(a)) | 1
	}
	if a.Version > 0 {
		_, a.Overdraft = s.Attributes(n)
	}
	h.Body = s.IdentifyAccount(n, a.ID, a.Currency, a.Overdraft)
	return h
}

// A Sum is a running hash of a cut's pages. A witness records only the sum, and the checker computes it from its model.
type Sum uint64

func (s Sum) add(words ...uint64) Sum {
	for _, word := range words {
		s = Sum(Hash(uint64(s), word))
	}
	return s
}

func (s Sum) bytes(b []byte) Sum {
	for word := range slices.Chunk(b, 8) {
		s = s.add(binary.LittleEndian.Uint64(word))
	}
	return s
}

// Cut adds a cut's position and digest. A sum begins with the previous cut's, and then has its own cut's.
func (s Sum) Cut(position uint64, digest [32]byte) Sum { return s.add(position).bytes(digest[:]) }

// Hold adds an open hold.
func (s Sum) Hold(r Record) Sum {
	return s.add(r.Position, uint64(r.Time), r.Operation, uint64(r.Body), uint64(r.Outcome))
}

// Account adds an account.
func (s Sum) Account(a Account) Sum {
	rest := [8]byte{a.Currency[0], a.Currency[1], a.Currency[2], bit(a.DebitsBlocked, 0), bit(a.CreditsBlocked, 0), bit(a.Closed, 0), byte(a.Party), byte(a.Party >> 8)}
	return s.bytes(a.ID[:]).bytes(rest[:]).add(uint64(a.Overdraft), uint64(a.Balance), uint64(a.Held), a.Version)
}
