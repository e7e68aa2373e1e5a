package ledger

import (
	"encoding/binary"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
)

// A standing is what amendments and open holds add to an account. Standings are a sparse column: most accounts
// have none, and pay nothing for it. An account's row has the slot of its standing.
type standing struct {
	controls        // zero until the account is amended
	held     int64  // the sum of the account's net debits in open holds, in minor units
	incoming uint64 // the sum of its net credits there, for which the balance keeps room
	holds    uint32 // how many open holds name the account
	check    uint32 // of the other fields; see checkword.go
}

// controls are the fields of an account that an amendment sets.
type controls struct {
	overdraft int64
	version   uint64
	bars      bars
	row       uint32 // the index of the account's [amendment]
}

// bars are a set of reasons to decline a payment. Their numbers are stored on disk.
type bars uint8

const (
	debitsBlocked bars = 1 << iota
	creditsBlocked
	closed
)

func (c controls) append(b []byte) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(b, c.version), uint64(c.overdraft)+1), byte(c.bars))
}

func readControls(rows *wire.Reader) controls {
	c := controls{version: rows.Uvarint(), overdraft: int64(rows.Uvarint() - 1), bars: bars(rows.Byte())}
	rows.Require(c.version > 0 && c.overdraft >= Unlimited && c.bars < closed<<1)
	return c
}

// overdraftOr returns the overdraft that is in force, given the one that the account was opened with.
func (c controls) overdraftOr(opened int64) int64 {
	if c.version == 0 {
		return opened
	}
	return c.overdraft
}

// hash is a standing's share of its account's leaf in the hash tree.
func (s *standing) hash(o Ordinal) uint64 { return s.finishHash(s.controls.hash(o)) }

// hash is the first step of a standing's hash, which no hold changes.
func (c *controls) hash(o Ordinal) uint64 {
	const factor = 0x9e3779b97f4a7c15
	return mix(uint64(c.overdraft)+(uint64(o)|uint64(c.row)<<32)*factor) + c.version*factor + uint64(c.bars)
}

func (s *standing) finishHash(controls uint64) uint64 {
	return mix(mix(mix(controls+uint64(s.holds)<<8)+uint64(s.held)) + s.incoming)
}

// checkWord is a longitudinal parity. It covers the account's ordinal, so another account's standing fails it.
func (s *standing) checkWord(o Ordinal) uint32 {
	word := uint64(s.overdraft^s.held) ^ s.version ^ s.incoming ^ uint64(s.bars)
	return uint32(word) ^ uint32(word>>32) ^ s.row ^ s.holds ^ uint32(o)
}

// noStanding is the standing of an account that has none.
var noStanding standing

// standingOf returns an account's standing, which must not be changed.
func (a *Accounts) standingOf(o Ordinal) *standing { return a.standingAt(o, a.checkedRow(o)) }

// standingAt is standingOf, given the account's row.
func (a *Accounts) standingAt(o Ordinal, r *accountRow) *standing {
	found := r.standing()
	if found == 0 {
		return &noStanding
	}
	if a.standings.has(found) {
		if s := a.standings.at(found); s.check == s.checkWord(o) {
			return s
		}
	}
	a.directory.reportCorruption()
	return &noStanding
}

// editStanding returns an account's standing, which it makes if need be, and whether it was there. The caller changes the standing, and then calls endEdit.
func (a *Accounts) editStanding(o Ordinal, r *accountRow) (s *standing, existed bool) {
	s = a.standingAt(o, r)
	if s != &noStanding {
		return s, true
	}
	r.setStanding(a.standings.allocate())
	s = a.standings.at(r.standing())
	*s = standing{}
	return s, false
}

// endEdit keeps a standing's check word and the hash tree in step with a change, given the hashes before and after. It frees a standing that says nothing.
func (a *Accounts) endEdit(o Ordinal, r *accountRow, s *standing, before, after uint64) {
	if s.holds == 0 && s.version == 0 {
		a.standings.free = append(a.standings.free, r.standing())
		r.setOwner(a.directory.owner(o))
		a.tree.addToStanding(o, -before)
		return
	}
	s.check = s.checkWord(o)
	a.tree.addToStanding(o, after-before)
}

func accountOf(t *attributes, balance, held int64, c controls, party Party) Account {
	return Account{
		ID: t.id, Currency: t.currency, Overdraft: c.overdraftOr(t.overdraft), Balance: balance, Held: held, Version: c.version, Party: party,
		DebitsBlocked: c.bars&debitsBlocked != 0, CreditsBlocked: c.bars&creditsBlocked != 0, Closed: c.bars&closed != 0,
	}
}
