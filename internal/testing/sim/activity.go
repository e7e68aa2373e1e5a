package sim

import (
	"errors"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/archive/history"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/testing/books"
)

// readActivityPage does as package api does. The cursor is zero for the first page. Each later page may come from another replica.
func (w *world) readActivityPage(p *process, account ledger.ID, cursor history.Cursor) {
	w.readThen(p, replica.Query{Accounts: []ledger.ID{account}}, func(a *replica.Answer) {
		anchor, limits := history.Anchor{Account: a.Accounts[0], At: a.AccountsAt}, history.PageLimits{Lines: pick(w.rand, 5, 40), Bytes: pick(w.rand, 2000, 1<<20)}
		page := history.ResumeStatement(anchor, cursor, limits)
		if cursor.Next == 0 {
			page, cursor.Through, cursor.Next = history.NewActivity(anchor, history.Point{}, limits), anchor.At, anchor.At+1
		}
		w.inSteps(p, page.Step, func(err error) {
			if expired, ok := errors.AsType[*storage.ExpiredError](err); ok {
				w.checkGone(p, cursor.Next-1, expired)
				return
			}
			w.checkActivityPage(p, account, cursor, page)
			if next := pick(w.rand, p, pick(w.rand, w.machines...).process); next != nil && !page.Finished() && w.chance(0.7) {
				w.readActivityPage(next, account, page.Cursor)
			}
		})
	})
}

func (w *world) checkActivityPage(p *process, account ledger.ID, before history.Cursor, page *history.Statement) {
	m, lines := w.oracle.reference, page.Lines
	for at := before.Next - 1; at >= page.Next; at-- {
		if m.isLine(account, at) {
			lines = w.checkLine(p, account, at, lines)
		}
	}
	right := page.Through == before.Through && page.Closing == m.balance(account, before.Through) && page.Running == m.balance(account, page.Next-1)
	if !right || len(lines) > 0 {
		violate(order, "%v's activity of %v goes from %+v to %+v, with %d lines too many", p, account, before, page.Cursor, len(lines))
	}
	w.probes["sim: activity is read"]++
}

// listHolds searches for an account's open holds. A hold that is open from before the search until after it must be found.
func (w *world) listHolds(p *process, account ledger.ID) {
	w.readThen(p, replica.Query{Accounts: []ledger.ID{account}}, func(a *replica.Answer) {
		if a.Accounts[0] == nil {
			return
		}
		search := history.NewHoldSearch(account, a.AccountsAt+1, pick(w.rand, 2, 100))
		w.inSteps(p, search.Step, func(error) {
			for _, h := range w.oracle.reference.books.Contents().Holds {
				made := ledger.MadeHold{ScopedID: ledger.ScopedID{ID: h.ID, Party: ledger.Party(h.Party)}, Position: ledger.Position(h.Position)}
				onThisPage := made.Position <= a.AccountsAt && (!search.More || made.Position >= search.Found[len(search.Found)-1].Position)
				inALeg := slices.ContainsFunc(h.Legs, func(leg books.Leg) bool { return leg.Debit == books.ID(account) || leg.Credit == books.ID(account) })
				if onThisPage && h.Remainder == nil && inALeg && !slices.Contains(search.Found, made) {
					violate(order, "%v lists the open holds of %v as %v, without %v", p, account, search.Found, made)
				}
			}
			w.probes["sim: open holds are listed"]++
		})
	})
}
