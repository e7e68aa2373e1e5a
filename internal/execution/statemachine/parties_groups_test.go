package statemachine_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// A partyLog is a log in which three spaces of ids make, adjust and end each other's holds, while accounts change hands.
type partyLog struct {
	*rand.Rand
	entries []*vsr.Entry
	ids     int
	holds   []ledger.ScopedID
}

func (l *partyLog) now() int64 { return 1.8e18 + int64(len(l.entries))*1e9 }

func (l *partyLog) add(e vsr.Entry, body []byte) {
	e.Index, e.Time, e.Age = vsr.Index(len(l.entries)+1), l.now(), time.Duration(len(l.entries))*time.Second
	if len(l.entries) > 0 {
		e.Parent = l.entries[len(l.entries)-1].Hash
	}
	l.entries = append(l.entries, e.Seal(body))
}

func (l *partyLog) account() ledger.ID { return ledger.ID{'a', byte(l.IntN(4))} }

func (l *partyLog) operation(party ledger.Party) ledger.Op {
	l.ids++
	n := max(l.ids-l.IntN(3), 1) // so that ids repeat, in one space and in several
	id := ledger.ID{'i', byte(n), byte(n >> 8)}
	draw := l.IntN(10)
	if draw == 0 && party == 0 {
		return must(ledger.NewAssign(id, ledger.AssignTerms{Account: l.account(), Party: ledger.Party(l.IntN(3))}))
	} else if draw < 4 || len(l.holds) == 0 {
		l.holds = append(l.holds, ledger.ScopedID{ID: id, Party: party})
		legs := []ledger.Leg{{Debit: l.account(), Credit: l.account(), Amount: 9}}
		return must(ledger.NewTransaction(id, ledger.TransactionTerms{Legs: legs, Expires: l.now() + l.Int64N(9e9)}))
	}
	hold := l.holds[max(len(l.holds)-1-l.IntN([]int{3, 40}[l.IntN(2)]), 0)]
	if draw < 7 {
		return must(ledger.NewResolve(id, ledger.ResolveTerms{Hold: hold.ID, HoldParty: &hold.Party, Action: ledger.Post}))
	}
	return must(ledger.NewAdjust(id, ledger.AdjustTerms{Hold: hold.ID, HoldParty: &hold.Party, Changes: []ledger.Change{{Capture: 3}}, Finish: draw == 9}))
}

// What a party may learn of an ended hold depends on legs that a group loads once, for all its entries.
func TestNoGroupChangesAPartysResult(t *testing.T) {
	for seed := range uint64(5) {
		l, settings := &partyLog{Rand: rand.New(rand.NewPCG(seed, 1))}, statemachine.DefaultSettings()
		settings.RetainAge = 30 * time.Second
		l.add(vsr.Entry{Kind: vsr.KindFounding, Roster: &vsr.Roster{Log: vsr.LogID{1}, Members: vsr.FirstSlots(3), Version: 7}}, settings.Encode())
		for i := range byte(4) {
			open := ledger.Op{Kind: ledger.OpenAccount, ID: ledger.ID{'a', i}, Currency: ledger.Currency{'E', 'U', 'R'}, Overdraft: ledger.Unlimited}
			l.add(vsr.Entry{Kind: vsr.KindOperations}, open.Append(nil))
		}
		for names := ledger.NewAccounts().Directory(); len(l.entries) < 300; {
			writer := ledger.Writer{Name: "w", Party: ledger.Party(l.IntN(3))}
			var ops []byte
			for range 1 + l.IntN(4) {
				ops = new(l.operation(writer.Party)).Append(ops)
			}
			l.add(vsr.Entry{Kind: vsr.KindOperations}, names.Shorten(ops, names.Sign(writer, 0)))
			if l.IntN(40) == 0 {
				l.add(vsr.Entry{Kind: statemachine.ThisRelease().At(7).CheckpointKind}, nil)
			}
		}
		compareInGroups(t, seed, l.entries, nil, func(*statemachine.Machine, *rand.Rand) {})
	}
}
