package load

import (
	"errors"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/history"
)

// The checker has its own types, so that it shares no mistakes with the client
// or the server. This file translates, and judges nothing.

func toClient(op *history.Op) client.Op {
	if op.Opens {
		return client.Op{Kind: client.KindOpenAccount, ID: op.ID, Currency: op.Currency, Overdraft: op.Overdraft}
	}
	return client.Op{Kind: client.KindTransfer, ID: op.ID, Debit: op.Debit, Credit: op.Credit, Amount: op.Amount, Memo: op.Memo}
}

func toRecord(script *history.Script, r *client.Record) history.Record {
	number, body := script.Identify(&history.Op{
		Opens: r.Op.Kind == client.KindOpenAccount, ID: r.Op.ID,
		Debit: r.Op.Debit, Credit: r.Op.Credit, Amount: r.Op.Amount, Memo: r.Op.Memo,
		Currency: r.Op.Currency, Overdraft: r.Op.Overdraft,
	})
	return history.Record{Position: r.Position, Time: r.Time, Operation: number, Body: body, Outcome: history.Outcome(r.Outcome)}
}

func toHolding(script *history.Script, number uint64, a *client.Account) history.Holding {
	if a == nil {
		return history.Holding{}
	}
	return history.Holding{Found: true, Body: script.IdentifyAccount(number, a.ID, a.Currency, a.Overdraft), Balance: a.Balance}
}

func toStatus(err error) history.Status {
	switch {
	case err == nil:
		return history.Answered
	case errors.Is(err, client.ErrRefused):
		return history.Refused
	}
	return history.Unknown
}

func refusedForSpace(err error) bool {
	return errors.Is(err, client.ErrRefused) && errors.Is(err, client.ErrNoSpace)
}

func setReceipt(call *history.Call, r client.Receipt) {
	call.Position, call.Time, call.Outcome, call.Duplicate = r.Position, r.Time, history.Outcome(r.Outcome), r.Duplicate
}

func setFound(call *history.Call, found history.Record) {
	call.Found, call.Position, call.Time, call.Outcome, call.Body = true, found.Position, found.Time, found.Outcome, found.Body
	if found.Operation != call.Subject {
		call.Body = history.Garbled
	}
}
