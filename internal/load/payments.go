package load

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// This file has the calls and the conversions for a workload with [recording.Payments].

func (w Workload) hasPayments() bool { return w.Payments != recording.Payments{} }

// paymentCost returns what payments add to a pacer's work for each first-time write, in transfers. A payment
// counts as three, because one pacer fell 0.6 s behind at 240,000 holds and resolves a second.
func (w Workload) paymentCost() float64 {
	return 2*(w.Payments.Transactions+w.Payments.Holds) + 3*w.Payments.Holds*(1+w.Payments.Adjusted)
}

// paymentSpace is the memory that one operation of a call reuses.
type paymentSpace struct {
	recording.Payment
	legs []client.Leg
	hold client.Hold
}

func (p *paymentSpace) toClient() client.Op {
	switch a := p.Amendment; p.Kind {
	case recording.Post:
		return client.Resolve{ID: p.ID, Hold: p.Hold, Action: client.Post, Memo: p.Memo}.Op()
	case recording.Void:
		return client.Resolve{ID: p.ID, Hold: p.Hold, Action: client.Void, Memo: p.Memo}.Op()
	case recording.Adjust:
		return client.Op{Kind: client.KindAdjust, ID: p.ID, HoldID: p.Hold, Adjustment: toAdjustment(p.Adjustment), Memo: p.Memo}
	case recording.MakeCut:
		return client.Op{Kind: client.KindCut, ID: p.ID}
	case recording.Amend:
		amend := client.Amend{
			ID: p.ID, Account: a.Account, Overdraft: new(a.Overdraft), DebitsBlocked: new(a.DebitsBlocked), CreditsBlocked: new(a.CreditsBlocked), Close: a.Close, Memo: p.Memo,
		}
		if a.IfUnamended {
			amend.IfVersion = new(uint64)
		}
		return amend.Op()
	default:
		p.legs = p.legs[:0]
		for _, leg := range p.Legs {
			p.legs = append(p.legs, client.Leg{Debit: leg.Debit, Credit: leg.Credit, Amount: leg.Amount})
		}
		t := client.Transaction{ID: p.ID, Legs: p.legs, Memo: p.Memo}
		if p.Kind == recording.Hold {
			p.hold.Expires, t.Hold = time.Unix(0, p.Expires), &p.hold
		}
		op := t.Op()
		if p.Guard != (recording.Guard{}) {
			op.Kind, op.Guard = client.KindGuarded, toGuard(p.Guard)
		}
		return op
	}
}

func fromLegs(legs []client.Leg) (converted []recording.Leg) {
	for _, leg := range legs {
		converted = append(converted, recording.Leg{Debit: leg.Debit, Credit: leg.Credit, Amount: leg.Amount})
	}
	return converted
}

// identifyPayment leaves the kind as that of an opening, and so garbles the body, if the record has what no script sends.
func identifyPayment(script *recording.Script, r *client.Record) (uint64, recording.Body) {
	op, a := &r.Op, r.Op.Amendment
	guard, scripted := fromGuard(op.Guard)
	p := recording.Payment{ID: op.ID, Legs: fromLegs(op.Legs), Memo: op.Memo, Hold: op.HoldID, Guard: guard}
	switch {
	case op.Reference != "" || op.RefersTo != client.ID{} || !scripted:
	case op.Adjustment != nil && len(op.Adjustment.Changes) <= 1:
		p.Kind, p.Adjustment = recording.Adjust, fromAdjustment(op.Adjustment)
	case op.Hold != nil:
		p.Kind, p.Expires = recording.Hold, op.Hold.Expires.UnixNano()
	case op.Kind == client.KindTransaction || op.Kind == client.KindGuarded:
		p.Kind = recording.Transaction
	case op.Action == client.Post:
		p.Kind = recording.Post
	case op.Action == client.Void:
		p.Kind = recording.Void
	case op.Kind == client.KindCut:
		p.Kind = recording.MakeCut
	case op.Kind == client.KindExpiry:
		p.Kind = recording.Expiry
	case op.Kind == client.KindHoldEnd:
		p.Kind = recording.HoldEnd
	case a != nil && a.Overdraft != nil && a.DebitsBlocked != nil && a.CreditsBlocked != nil:
		p.Kind, p.Amendment = recording.Amend, recording.Amendment{
			Account: a.Account, Overdraft: *a.Overdraft, DebitsBlocked: *a.DebitsBlocked, CreditsBlocked: *a.CreditsBlocked,
			Close: a.Close, IfUnamended: a.IfVersion != nil && *a.IfVersion == 0,
		}
	}
	return script.IdentifyPayment(&p, recording.Outcome(r.Outcome), fromLegs(r.HoldLegs))
}

// hasRightWriter allows a transfer to have no writer, since the transfer may have committed before cluster version 5.
func hasRightWriter(script *recording.Script, n uint64, writer string) bool {
	kind := script.Kind(n)
	if kind >= recording.Expiry {
		return writer == ""
	}
	return writer == script.Shape.Pace.Writer || writer == "" && kind <= recording.Transfer
}

// getHold makes a call that the client has only in a form that waits.
func (f *flight) getHold(c *client.Client, id client.ID, deadline time.Time) {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	var err error
	f.hold, f.readAt, err = c.GetHold(ctx, id)
	f.finish(err)
}

func setHold(call *recording.Call, script *recording.Script, hold *client.HoldStatus) {
	if hold != nil && hold.Record != nil {
		call.Position, call.Sum = hold.Record.Position, call.Sum.Hold(toRecord(script, hold.Record))
	}
	if hold != nil && hold.End != nil {
		call.End, call.Sum = hold.End.Position, call.Sum.Hold(toRecord(script, hold.End))
	}
}

// cutsIn lists the cuts that a page has.
func cutsIn(script *recording.Script, page *recording.Page) (cuts []uint64) {
	for i := 0; script.Shape.Payments.CutSeconds > 0 && i < len(page.Records); i++ {
		if r := &page.Records[i]; r.Body == recording.Original && r.Outcome == recording.Applied && script.Kind(r.Operation) == recording.MakeCut {
			cuts = append(cuts, r.Operation)
		}
	}
	return cuts
}

// readCut reads all the pages of a cut, as one call.
func readCut(ctx context.Context, c *client.Client, script *recording.Script, n uint64, onPage func()) *recording.Call {
	call := &recording.Call{Kind: recording.ReadCut, Subject: n, Sent: recording.Now()}
	err := c.ReadCut(ctx, script.ID(n), func(page client.CutPage) error {
		if !call.Found {
			call.Found, call.Position = true, page.Position
			call.Sum = call.Sum.Cut(page.PreviousPosition, page.PreviousDigest).Cut(page.Position, page.Digest)
		}
		for i := range page.OpenHolds {
			call.Sum = call.Sum.Hold(toRecord(script, &page.OpenHolds[i]))
		}
		for i := range page.Accounts {
			call.Sum = call.Sum.Account(toAccount(&page.Accounts[i]))
		}
		onPage()
		return nil
	})
	if errors.Is(err, client.ErrNoCut) || errors.Is(err, client.ErrCutExpired) {
		call.Found, err = false, nil
	}
	setStatus(call, recording.Now(), err)
	return call
}

// audit reads the cuts that the i-th log reader meets, until the channel is closed.
func (g *generator) audit(ctx context.Context, c *client.Client, i int, cuts <-chan uint64) error {
	recorder, err := g.plan.recorder(recording.Witness{Name: fmt.Sprintf("audit-%d", i)})
	if err != nil {
		return err
	}
	for n := range cuts {
		recorder.call(readCut(ctx, c, g.script, n, func() {}))
	}
	return recorder.close(nil)
}
