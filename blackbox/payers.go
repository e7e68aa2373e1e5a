package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

// This file has the part of the load that makes transactions, holds and amendments.

const (
	desk         = "p" // follows the run's prefix in the names of their accounts
	deskAccounts = 6   // the last two have another currency
	deskSteps    = 40  // of each caller, before the callers move to new accounts
)

func isDesk(account string) bool { return strings.Contains(account, "."+desk) }

// payers are a few callers that share some accounts, and each other's holds.
type payers struct {
	*load
	group string

	mu          sync.Mutex
	sent, holds []Op
}

// pay uses one group of accounts after another, each with three callers at once.
func (l *load) pay() {
	for l.ctx.Err() == nil {
		p := l.openDesk(l.ctx, pick[int64](0, 100, 500), unlimited)
		var callers sync.WaitGroup
		for range 3 {
			callers.Go(func() {
				for step := 0; step < deskSteps && l.awaitTurn(rand.N(4*pause)); step++ {
					p.payOnce()
				}
			})
		}
		callers.Wait()
	}
}

// awaitTurn waits for some time, and then for the end of any lull. It reports whether the load goes on.
func (l *load) awaitTurn(wait time.Duration) bool {
	for sleep(l.ctx, wait); l.lull.Load() && l.ctx.Err() == nil; {
		sleep(l.ctx, pause)
	}
	return l.ctx.Err() == nil
}

func (l *load) openDesk(ctx context.Context, overdrafts ...int64) *payers {
	p := &payers{load: l, group: fmt.Sprintf("%s%s%x.", l.run, desk, l.batches.Add(1))}
	var openings request
	for i := range deskAccounts {
		op := Op{ID: fmt.Sprint(p.group, i), Currency: []string{"EUR", "USD"}[i/4], Amount: pick(overdrafts...)}
		openings.calls = append(openings.calls, Call{Kind: write, Op: op})
	}
	l.persist(ctx, openings, new(l.anywhere()))
	return p
}

func (p *payers) payOnce() {
	p.mu.Lock()
	old, hold := Op{}, Op{ID: newID()}
	if len(p.sent) > 0 {
		old = anyAge(p.sent)
	}
	if len(p.holds) > 0 && rand.N(20) > 0 {
		hold = p.holds[len(p.holds)-1-rand.N(min(len(p.holds), 3))]
	}
	p.mu.Unlock()
	switch draw := rand.N(100); {
	case rand.N(4) == 0:
		p.payInVersion7(hold)
	case draw < 12:
		p.submit(p.transaction(0))
	case draw < 30:
		p.submit(p.transaction(pick(-time.Millisecond, rand.N(100*time.Millisecond), rand.N(time.Second), rand.N(3*time.Second))))
	case draw < 34: // in one batch, in either order
		hold = p.transaction(time.Second)
		p.submit(pick([]Op{hold, resolving(hold), resolving(hold)}, []Op{resolving(hold), hold})...)
	case draw < 48:
		p.submit(resolving(hold))
	case draw < 54:
		leg := p.leg()
		p.submit(transferOf(leg.Debit, leg.Credit, leg.Amount))
	case draw < 61 && p.admins != nil:
		p.submit(p.amendment())
	case draw < 68 && old.Body != "":
		p.submit(old)
	case draw < 72 && old.Body != "":
		p.attempt(single(lookup, Op{ID: old.ID}), "", p.anywhere())
	case draw < 84:
		p.attempt(single(getHold, Op{ID: hold.ID}), "", p.anywhere())
	case draw < 92:
		p.attempt(single(balance, Op{ID: p.anyAccount()}), "", p.anywhere())
	default: // at one position, where a part of a transaction would show
		var all request
		for i := range deskAccounts {
			all.calls = append(all.calls, Call{Kind: balance, Op: Op{ID: fmt.Sprint(p.group, i)}})
		}
		p.attempt(all, pick(viaStream, viaUpgrade), p.anywhere())
	}
}

func (p *payers) payInVersion7(hold Op) {
	switch draw := rand.N(10); {
	case draw < 5 && hold.Body != "":
		p.submit(adjusting(hold, true))
	case draw < 7: // in one batch, of which the first part may end the hold
		hold = pick(p.plainHold(time.Second), p.guarding(p.transaction(time.Second)))
		p.submit(hold, adjusting(hold, true), pick(adjusting(hold, true), resolving(hold)))
	default:
		p.submit(p.guarding(p.transaction(pick(0, 0, rand.N(time.Second)))))
	}
}

// submit makes up to three attempts at a batch, each with either certificate. It may then send the first operation with
// another body, or read that operation as a program from before version 5 would.
func (p *payers) submit(ops ...Op) (first Call) {
	r := request{acceptsExpired: rand.N(2) == 0}
	p.mu.Lock()
	for _, op := range ops {
		p.ownIDs.Store(op.ID, true)
		r.calls, p.sent = append(r.calls, Call{Kind: write, Op: op}), append(p.sent, op)
		if transactionIn(op.message()).GetHold() != nil {
			p.holds = append(p.holds, op)
		}
	}
	p.mu.Unlock()
	for attempt := 0; attempt < 3 && first.Answer != answered; attempt++ {
		from, at := p.endpoints, p.anywhere()
		if p.admins != nil && (ops[0].message().GetAmend() != nil || rand.N(4) == 0) {
			from, at = p.admins, p.anyReplica()
		}
		first = p.attemptAt(from[at], r, "", at)[0]
		if first.Answer != answered {
			time.Sleep(pause)
		}
	}
	switch draw := rand.N(12); {
	case first.Answer != answered:
	case draw == 0:
		p.attempt(single(conflict, changed(ops[0])), "", p.anywhere())
	case draw == 1 && !first.Duplicate:
		p.readAsOldProgram(first.Entry)
	case draw == 2: // an amendment needs the admin role
		forbidden := p.amendment()
		p.ownIDs.Store(forbidden.ID, true)
		p.attempt(single(intruder, forbidden), "", p.anywhere())
	}
	return first
}

// anyAccount now and then returns an account that is never opened.
func (p *payers) anyAccount() string { return fmt.Sprint(p.group, rand.N(deskAccounts*8+1)/8) }

func (p *payers) leg() *pb.Leg {
	pair := pick(rand.Perm(4), rand.Perm(4), pick([]int{4, 5}, []int{5, 4}))
	leg := &pb.Leg{Debit: fmt.Sprint(p.group, pair[0]), Credit: fmt.Sprint(p.group, pair[1]), Amount: 1 + rand.N[int64](overdraft)}
	switch rand.N(40) {
	case 0:
		leg.Debit, leg.Credit = p.anyAccount(), p.anyAccount()
	case 1, 2:
		leg.Amount = math.MaxInt64 - leg.Amount
	}
	return leg
}

// transaction makes up a transaction. With a lifetime it is a hold, whose deadline other holds may share.
func (p *payers) transaction(lifetime time.Duration) Op {
	t := &pb.Transaction{Id: newID(), Reference: pick("", noise[:1+rand.N(64)]), RefersTo: pick(nil, nil, &pb.Ref{Id: newID()})}
	for range pick(0, 1, 1, 1, 2, 2, 3, 5) {
		t.Legs = append(t.Legs, p.leg())
	}
	if rand.N(6) == 0 { // a circle, which only its net changes let pass
		amount := pick[int64](10*overdraft, math.MaxInt64)
		for i := range pick(3, 3, 3, 249) {
			t.Legs = append(t.Legs, &pb.Leg{Debit: fmt.Sprint(p.group, i%3), Credit: fmt.Sprint(p.group, (i+1)%3), Amount: amount})
		}
	}
	if lifetime != 0 {
		t.Hold = &pb.Hold{Expires: timestamppb.New(time.Now().Add(lifetime).Round(pick(1, 1, time.Second/2)))}
	}
	return transactionOp(t, pick("", "", "a memo"))
}

func resolving(hold Op) Op {
	action := pick(pb.Resolve_ACTION_POST, pb.Resolve_ACTION_POST, pb.Resolve_ACTION_VOID)
	return resolveOp(&pb.Resolve{Id: newID(), Hold: &pb.Ref{Id: hold.ID}, Action: action}, pick("", "a memo"))
}

func (p *payers) amendment() Op {
	a := &pb.Amend{
		Id: newID(), Account: p.anyAccount(), IfVersion: given(rand.N(3) == 0, rand.N[uint64](2)), Close: rand.N(5) == 0,
		DebitsBlocked: given(rand.N(2) == 0, rand.N(2) == 0), CreditsBlocked: given(rand.N(2) == 0, rand.N(3) == 0),
	}
	a.Overdraft = given(a.DebitsBlocked == nil || rand.N(2) == 0, pick[int64](unlimited, 0, 50, 1000))
	return amendOp(a, pick("", "a memo"))
}

// changedBody alters one part of a body. It reverses a transaction's legs, if that makes a difference.
func changedBody(op Op) Op {
	switch kind := op.message().Kind.(type) {
	case *pb.Operation_Transaction:
		slices.Reverse(kind.Transaction.Legs)
		if reversed := transactionOp(kind.Transaction, ""); reversed != op {
			return reversed
		}
		return transactionOp(kind.Transaction, "changed")
	case *pb.Operation_Resolve:
		kind.Resolve.Action = pb.Resolve_ACTION_POST + pb.Resolve_ACTION_VOID - kind.Resolve.Action
		return resolveOp(kind.Resolve, "")
	}
	return transactionOp(&pb.Transaction{Id: op.ID}, "")
}

// plainHold makes up a hold of one leg.
func (p *payers) plainHold(lifetime time.Duration) Op {
	legs := []*pb.Leg{{Debit: p.group + "0", Credit: p.group + "1", Amount: 1 + rand.N[int64](overdraft)}}
	return transactionOp(&pb.Transaction{Id: newID(), Legs: legs, Hold: &pb.Hold{Expires: timestamppb.New(time.Now().Add(lifetime))}}, "")
}

// holdForLong keeps holds open through many faults, and beyond retention. It reads, retries and resolves holds
// of any age, and retries declined transactions. When the load ends it resolves the holds that could still expire.
func (l *load) holdForLong() {
	const lifetime = 50 * time.Second // longer than any seed's retention
	p := l.openDesk(l.ctx, unlimited)
	var pending []Op
	for l.awaitTurn(25 * pause) {
		hold := p.plainHold(pick(lifetime, 24*time.Hour))
		p.submit(hold, p.transaction(0))
		pending = append(pending, hold)
		p.attempt(single(getHold, Op{ID: anyAge(pending).ID}), "", p.anywhere())
		p.submit(pick(resolving(pick(pending...)), pick(pending...), pick(p.sent...)))
		p.submit(adjusting(anyAge(pending), false))
	}
	pending = slices.DeleteFunc(pending, func(hold Op) bool {
		return time.Until(time.Unix(0, deadlineOf(hold.message().GetTransaction()))).Abs() > lifetime
	})
	for i, hold := range pending {
		pending[i] = resolving(hold)
	}
	if len(pending) > 0 {
		p.submit(pending...)
	}
}

// expireWhileIdle places a hold once the load has ended. It then only reads, until the hold has expired.
func (l *load) expireWhileIdle() {
	const lifetime = time.Second
	ctx, cancel := context.WithTimeout(context.Background(), resumeLimit)
	defer cancel()
	p := l.openDesk(ctx, unlimited)
	hold := p.plainHold(lifetime)
	if p.submit(hold).Entry.Outcome != pb.Outcome_OUTCOME_APPLIED {
		return
	}
	expired := false
	for began := l.now(); !expired && l.now() < began+lifetime+promptLimit; time.Sleep(5 * pause) {
		expired = l.attempt(single(getHold, Op{ID: hold.ID}), "", l.anywhere())[0].Ending != nil
	}
	l.observe("expiry", true, expired, "hold %s has expired on an idle cluster, %v after its deadline", hold.ID, promptLimit)
}

// readAsOldProgram reads a committed record without `understands`. Only a record of a new kind must be refused.
func (l *load) readAsOldProgram(e Entry) {
	at, via := l.anywhere(), pick(everyVia...)
	r := pick(pageFrom(e.Position), single(lookup, Op{ID: e.Op.ID}))
	r.oldProgram = true
	c := l.exchange(l.endpoints[at], r, via, at)[0]
	if e.Op.Body == "" {
		l.observe("old-reader", false, c.Error == pb.Reason_REASON_INVALID.String(), "an old program was refused %+v: %+v", e, c)
		return
	}
	l.observe("old-reader", false, c.Answer == answered, "an old program got an answer about %+v: %+v", e, c)

	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	passed := false
	tail, err := l.endpoints[at].stock(via, 0).Tail(ctx, &pb.TailRequest{From: e.Position - rand.N[uint64](3)})
	for err == nil && !passed {
		var resp *pb.TailResponse
		resp, err = tail.Recv()
		passed = resp.GetNext() > e.Position || slices.ContainsFunc(resp.GetRecords(), func(r *pb.Record) bool { return r.Position >= e.Position })
	}
	l.observe("old-reader", false, passed, "an old program's tail by %s%d went on to %+v", via, at, e)
}
