package readmodel

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/ledgerlog/ledgerlog/internal/testing/books"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// unknownID is never an operation's id, nor therefore an account's.
const unknownID = "nobody"

// A generator draws operations of every kind. It consults the model, so that most are applied, and the rest get many different declines.
type generator struct {
	random *rand.Rand
	model  *model
	by     role
}

func pick[T any](random *rand.Rand, list []T) T { return list[random.IntN(len(list))] }

func (g generator) oneIn(n int) bool { return g.random.IntN(n) == 0 }

// operation draws one that the role may send.
func (g generator) operation() *pb.Operation {
	kinds := []func() *pb.Operation{g.transfer, g.transaction, g.guarded, g.hold, g.hold, g.adjust, g.adjust, g.adjust, g.adjust, g.resolve}
	if g.by.party == 0 && g.oneIn(20) {
		return g.cut()
	} else if g.by == admin && g.oneIn(3) {
		return pick(g.random, []func() *pb.Operation{g.amend, g.amend, g.assign})()
	}
	return pick(g.random, kinds)()
}

// id returns a name, a UUIDv4, a UUIDv7, or an id that only other spaces have used.
func (g generator) id() string {
	var id books.ID
	binary.BigEndian.PutUint64(id[:], g.random.Uint64())
	binary.BigEndian.PutUint64(id[8:], g.random.Uint64()>>2|1<<63)
	switch g.random.IntN(5) {
	case 0:
		return fmt.Sprintf("op-%x", id[:6])
	case 1, 2:
		binary.BigEndian.PutUint64(id[:], uint64(time.Now().UnixMilli())<<16|0x7000)
		return textOf(id)
	case 3:
		if len(g.model.holds) > 0 {
			used := pick(g.random, g.model.holds).booked.ID
			if !isUUIDv7(used) && g.model.byKey[books.Key(used, books.Party(g.by.party))] == nil {
				return textOf(used)
			}
		}
	}
	id[6] = 0x40 | id[6]&0x0f
	return textOf(id)
}

func isUUIDv7(id books.ID) bool { return id[6]>>4 == 7 && id[8]>>6 == 2 }

// text returns a memo or a reference with at most some pieces, each of up to 8 bytes.
func (g generator) text(pieces int) string {
	var text strings.Builder
	for range 1 + g.random.IntN(pieces) {
		text.WriteString(pick(g.random, []string{"rent", "März", `"`, ", and ", "a\r\nb", "a\nb", fmt.Sprintf("%08x", g.random.Uint32())}))
	}
	return text.String()
}

func (g generator) amount() int64 {
	if g.oneIn(15) {
		return 1_000_000 // more than any limited account has
	}
	return 1 + g.random.Int64N(50)
}

// account returns one that mostly fits a payment in euros, and that is mostly some party's.
func (g generator) account(party uint32) string {
	if g.oneIn(60) {
		return unknownID
	}
	fitting := filtered(g.model.accounts, func(id string) bool {
		a := sight{g.model, party}.account(id)
		return a.GetCurrency() == "EUR" && !a.Closed && !a.CreditsBlocked
	})
	if len(fitting) == 0 || g.oneIn(40) {
		return pick(g.random, g.model.accounts)
	}
	return pick(g.random, fitting)
}

// legs mostly have one payer, since a hold in which an account both pays and is paid cannot be adjusted.
func (g generator) legs() (legs []*pb.Leg) {
	payer, count := g.account(g.by.party), pick(g.random, []int{0, 1, 1, 2, 2, 2, 3, 3, 4, 10, 10})
	for range count {
		leg := &pb.Leg{Debit: payer, Credit: g.account(0), Amount: 1 + g.amount()/int64(count)}
		for tries := 0; leg.Credit == payer && tries < 2; tries++ {
			leg.Credit = g.account(0)
		}
		if g.oneIn(12) {
			leg.Debit = g.account(g.by.party)
		}
		legs = append(legs, leg)
	}
	return legs
}

func (g generator) opening(id, currency string, overdraft int64) *pb.Operation {
	return &pb.Operation{Kind: &pb.Operation_OpenAccount{OpenAccount: &pb.OpenAccountRequest{Id: id, Currency: currency, Overdraft: overdraft}}}
}

func (g generator) transfer() *pb.Operation {
	t := &pb.TransferRequest{Id: g.id(), Debit: g.account(g.by.party), Credit: g.account(0), Amount: g.amount()}
	if g.oneIn(4) {
		t.Note = &pb.TransferRequest_MemoData{MemoData: []byte("\xff" + g.text(9))}
	} else if g.oneIn(2) {
		t.Note = &pb.TransferRequest_Memo{Memo: g.text(100)}
	}
	return &pb.Operation{Kind: &pb.Operation_Transfer{Transfer: t}}
}

func (g generator) transaction() *pb.Operation {
	t := &pb.Transaction{Id: g.id(), Legs: g.legs(), Note: &pb.Transaction_Memo{Memo: g.text(9)}}
	if g.oneIn(2) {
		t.Reference = g.text(4)
	}
	if g.oneIn(4) {
		t.RefersTo = &pb.Ref{Id: pick(g.random, g.model.accounts)}
	}
	return &pb.Operation{Kind: &pb.Operation_Transaction{Transaction: t}}
}

// farDeadline returns one that no run reaches.
func (g generator) farDeadline() *timestamppb.Timestamp {
	return timestamppb.New(time.Date(2200, 1, 1+g.random.IntN(9), 0, 0, 0, 0, time.UTC))
}

func (g generator) hold() *pb.Operation {
	op := g.transaction()
	op.GetTransaction().Hold = &pb.Hold{Expires: g.farDeadline()}
	return op
}

func (g generator) guarded() *pb.Operation {
	guarded := &pb.Guarded{Transaction: pick(g.random, []func() *pb.Operation{g.transaction, g.transaction, g.hold})().GetTransaction()}
	if guarded.Transaction.Hold == nil && g.oneIn(2) {
		guarded.Sweep = &pb.Guarded_Sweep{Debit: g.account(g.by.party), Credit: g.account(0), Keep: -g.amount(), AtMost: new(g.amount())}
	}
	for guarded.Sweep == nil && guarded.Conditions == nil || g.oneIn(3) && len(guarded.Conditions) < 16 {
		c := &pb.Guarded_Condition{Account: g.account(g.by.party), Value: pb.Guarded_Condition_Value(1 + g.random.IntN(3))}
		if g.oneIn(3) {
			c.AtLeast = new(g.amount())
		} else {
			c.AtMost = new(1000 * g.amount())
		}
		guarded.Conditions = append(guarded.Conditions, c)
	}
	return &pb.Operation{Kind: &pb.Operation_Guarded{Guarded: guarded}}
}

// refTo names a hold, with its space unless that is the caller's own.
func refTo(hold *entry, by role) *pb.Ref {
	ref := &pb.Ref{Id: textOf(hold.booked.ID)}
	if hold.GetParty() != by.party {
		ref.Party = new(hold.GetParty())
	}
	return ref
}

// someHold mostly returns a recent open hold that the role may see, with what its legs still reserve.
func (g generator) someHold() (*pb.Ref, []*pb.Leg) {
	holds := filtered(g.model.openHolds(), func(h *entry) bool { return sight{g.model, g.by.party}.record(h.Record) != nil })
	holds = holds[max(len(holds)-6, 0):]
	if len(holds) == 0 || g.oneIn(8) {
		holds = g.model.holds
	}
	if len(holds) == 0 {
		return &pb.Ref{Id: unknownID}, nil
	}
	hold := pick(g.random, holds)
	if left := g.model.asOpenHold(hold).Remainder; left != nil {
		return refTo(hold, g.by), left.Legs
	}
	return refTo(hold, g.by), legsOf(hold.Operation)
}

func (g generator) resolve() *pb.Operation {
	r := &pb.Resolve{Id: g.id(), Action: pb.Resolve_Action(1 + g.random.IntN(2)), Note: &pb.Resolve_Memo{Memo: g.text(3)}}
	r.Hold, _ = g.someHold()
	return &pb.Operation{Kind: &pb.Operation_Resolve{Resolve: r}}
}

func (g generator) adjust() *pb.Operation { return g.adjustment(g.someHold()) }

// adjustment often spends a whole leg, after which the hold means different things to different parties.
func (g generator) adjustment(hold *pb.Ref, legs []*pb.Leg) *pb.Operation {
	a := &pb.Adjust{Id: g.id(), Hold: hold, Note: &pb.Adjust_Memo{Memo: g.text(3)}}
	for _, i := range g.random.Perm(len(legs))[:min(len(legs), pick(g.random, []int{0, 1, 1, 1, 1, 2, 3}))] {
		all := max(legs[i].Amount, 1)
		change := pick(g.random, []*pb.Adjust_Change{
			{Capture: all}, {Capture: all}, {Reserve: -all}, {Capture: 1}, {Reserve: g.amount()}, {Reserve: 2, Capture: all + 1}, {Reserve: 1_000_000},
		})
		change.Leg = uint32(i)
		a.Changes = append(a.Changes, change)
	}
	slices.SortFunc(a.Changes, func(a, b *pb.Adjust_Change) int { return int(a.Leg) - int(b.Leg) })
	a.Finish = g.oneIn(8)
	if !a.Finish && (a.Changes == nil || g.oneIn(6)) {
		a.Expires = g.farDeadline()
	}
	return &pb.Operation{Kind: &pb.Operation_Adjust{Adjust: a}}
}

// lapsingHolds returns a batch of holds that expire within a second, and an adjustment of each.
func (g generator) lapsingHolds() (ops []*pb.Operation) {
	for range 4 {
		hold := g.hold()
		t := hold.GetTransaction()
		t.Hold.Expires = timestamppb.New(time.Now().Add(time.Second / 2))
		ops = append(ops, hold, g.adjustment(&pb.Ref{Id: t.Id}, t.Legs))
	}
	return ops
}

// largeEvents returns transactions without legs, which push history out.
func (g generator) largeEvents() (ops []*pb.Operation) {
	for range 8 {
		event := &pb.Transaction{Id: g.id(), Note: &pb.Transaction_Memo{Memo: strings.Repeat("event", 200)}}
		ops = append(ops, &pb.Operation{Kind: &pb.Operation_Transaction{Transaction: event}})
	}
	return ops
}

func (g generator) amend() *pb.Operation {
	a := &pb.Amend{Id: g.id(), Account: pick(g.random, g.model.accounts), Note: &pb.Amend_Memo{Memo: g.text(3)}}
	switch g.random.IntN(5) {
	case 0:
		a.Close = true
	case 1:
		a.Overdraft, a.IfVersion = new(100*g.amount()%9999), new(g.random.Uint64N(2))
	default:
		a.DebitsBlocked, a.CreditsBlocked = new(g.oneIn(5)), new(g.oneIn(5))
	}
	return &pb.Operation{Kind: &pb.Operation_Amend{Amend: a}}
}

func (g generator) assign() *pb.Operation { return g.assignment(g.account(0), pick(g.random, spaces)) }

func (g generator) assignment(account string, party uint32) *pb.Operation {
	return &pb.Operation{Kind: &pb.Operation_Assign{Assign: &pb.Assign{Id: g.id(), Account: account, Party: &party}}}
}

func (g generator) cut() *pb.Operation {
	return &pb.Operation{Kind: &pb.Operation_Cut{Cut: &pb.Cut{Id: g.id()}}}
}
