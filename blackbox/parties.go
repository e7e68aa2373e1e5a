package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/blackbox/books"
	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

// This file has the callers that are parties, and converts what parties add to the schema. No two callers share an id,
// because the record knows an operation by its id alone. The simulator tests equal ids.

const banks = 2

func bankName(party uint32) string { return fmt.Sprint("bank-", party) }

func isBank(caller string) bool { return strings.HasPrefix(caller, "bank-") }

// dialBanks makes the parties' certificates, and connects with each.
func (c *cluster) dialBanks(addresses []string) (endpoints [banks][]endpoint) {
	for i := range uint32(banks) {
		run(*binaryPath, "certs", "--config", c.config(), "client", bankName(i+1), "--role", fmt.Sprint("party-", i+1))
		var err error
		endpoints[i], err = dial(addresses, c.certs(), bankName(i+1))
		must(err)
	}
	return endpoints
}

// ownerOf returns the party to which an account of the banks' desk is assigned. Each has two, and the rest have none.
func (p *payers) ownerOf(account string) uint32 {
	if n := strings.TrimPrefix(account, p.group); len(n) == 1 && n < "4" {
		return 1 + uint32(n[0]-'0')/2
	}
	return 0
}

// payAsBanks gives parties their accounts, and then pays, holds, adjusts and resolves as those parties.
func (l *load) payAsBanks(endpoints [banks][]endpoint) {
	for l.ctx.Err() == nil {
		p := l.openDesk(l.ctx, pick[int64](100, 500), unlimited)
		for i := range 2 * banks {
			account := fmt.Sprint(p.group, i)
			p.submitFrom(l.admins, assignOp(&pb.Assign{Id: newID(), Account: account, Party: new(p.ownerOf(account))}))
		}
		for step := 0; step < deskSteps && l.awaitTurn(rand.N(6*pause)); step++ {
			p.payAsBank(endpoints)
		}
	}
}

func (p *payers) payAsBank(endpoints [banks][]endpoint) {
	leg, payer := p.leg(), 1+rand.N[uint32](banks)
	op := pick(transferOf(leg.Debit, leg.Credit, leg.Amount), p.transaction(0), p.transaction(rand.N(time.Second)), p.guarding(p.transaction(0)))
	if legs := transactionIn(op.message()).GetLegs(); len(legs) > 0 {
		leg = legs[0]
	}
	if owner := p.ownerOf(leg.Debit); owner != 0 && rand.N(8) > 0 {
		payer = owner
	}
	own := endpoints[payer-1]
	first := p.submitFrom(own, op)
	switch at := p.anyReplica(); {
	case transactionIn(op.message()).GetHold() != nil:
		for range 2 {
			p.submitFrom(pick(endpoints[0], endpoints[1], endpoints[1], p.endpoints), namingParty(pick(resolving(op), adjusting(op, true)), payer))
		}
	case rand.N(3) == 0:
		p.submitFrom(own, op)
		p.attemptAt(own[at], single(lookup, Op{ID: op.ID}), "", at)
	case first.Answer == answered:
		stranger := 1 + payer%banks
		p.pry(endpoints[stranger-1][at], stranger, first.Entry)
	}
}

// submitFrom makes up to three attempts at an operation, with one certificate.
func (p *payers) submitFrom(from []endpoint, op Op) (c Call) {
	p.ownIDs.Store(op.ID, true)
	for attempt := 0; attempt < 3 && c.Answer != answered; attempt++ {
		at := p.anyReplica()
		c = p.attemptAt(from[at], single(write, op), "", at)[0]
	}
	return c
}

// pry tries to read another party's operation: by its id, in the log, and in the balance of an account that is not the reader's.
func (p *payers) pry(e endpoint, party uint32, other Entry) {
	found := p.exchange(e, single(lookup, Op{ID: other.Op.ID}), "", 0)[0]
	p.observe("party", false, found.Found && found.Entry.Position != 0, "party %d has looked up another's id: %+v", party, found)
	foreign := p.exchange(e, single(balance, Op{ID: fmt.Sprint(p.group, 2*(party%banks))}), "", 0)[0]
	p.observe("party", false, foreign.Found, "party %d has read another's account: %+v", party, foreign)

	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	page, _ := e.grpc.ReadLog(ctx, &pb.ReadLogRequest{From: other.Position, Understands: understood})
	for _, record := range page.GetRecords() {
		r := entryOf(record).booked()
		if r.Party == books.Party(party) || r.Position != other.Position {
			continue
		}
		owner := func(id books.ID) books.Party {
			return books.Party(p.ownerOf(strings.TrimRight(string(id[:]), "\x00")))
		}
		visible := r.Outcome == books.Applied && r.Writer == "" && slices.Equal(r.Legs, books.VisibleLegs(r.Legs, books.Party(party), owner))
		p.observe("party", true, visible, "party %d may see all of %v", party, record)
	}
}

// namingParty makes a resolve or an adjustment name its hold's party.
func namingParty(op Op, party uint32) Op {
	m := op.message()
	if a := m.GetAdjust(); a != nil {
		a.Hold.Party = &party
	} else {
		m.GetResolve().Hold.Party = &party
	}
	return opOf(m)
}

func assignOp(a *pb.Assign) Op { return opOf(&pb.Operation{Kind: &pb.Operation_Assign{Assign: a}}) }

func bookParty(hold *pb.Ref) *books.Party {
	return given(hold != nil && hold.Party != nil, books.Party(hold.GetParty()))
}

// namesParty is the bit of a packed resolve's action, or an adjustment's flags, which says that the hold's party follows.
const namesParty = 0x80

func packHold(to []byte, hold *pb.Ref, flags byte) []byte {
	if hold.Party == nil {
		return append(packID(to, hold.Id), flags)
	}
	return binary.AppendUvarint(append(packID(to, hold.Id), flags|namesParty), uint64(*hold.Party))
}

func (u *unpacker) hold() (*pb.Ref, byte) {
	hold, flags := &pb.Ref{Id: u.id()}, u.take(1)[0]
	if flags&namesParty != 0 {
		hold.Party = new(uint32(u.unsigned()))
	}
	return hold, flags &^ namesParty
}

// party takes what precedes the operation of a party's record.
func (u *unpacker) party() uint32 {
	if len(u.rest) == 0 || u.rest[0] != 0xfe {
		return 0
	}
	u.take(1)
	return uint32(u.unsigned())
}
