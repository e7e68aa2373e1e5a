package ledger

import (
	"encoding/binary"

	"github.com/ledgerlog/ledgerlog/internal/wire"
)

// A standing is what amendments and open holds add to an account. Standings are a sparse column: most accounts
// have none, and pay nothing for it. An account that has one is marked by the complement of its balance's check word.
// A transfer reads that word anyway, so the mark takes no memory and no cache miss.
type standing struct {
	controls        // zero until the account is amended
	held     int64  // the sum of the account's net debits in open holds, in minor units
	incoming uint64 // the sum of its net credits there, for which the balance keeps room
	holds    uint32 // how many open holds name the account
	check    uint32 // of the other fields; see checkword.go
}

// A standingColumn stores the standings. A page of accounts gets a page of slots once any of them has had a standing.
type standingColumn struct {
	pool[standing]
	slots     []*[pageAccounts]slot
	slotArena arena[[pageAccounts]slot]
}

// slotOf takes any ordinal, and returns zero if that names no account with a standing.
func (c *standingColumn) slotOf(o Ordinal) slot {
	page, row := o.locate()
	if int(page) >= len(c.slots) || c.slots[page] == nil {
		return 0
	}
	return c.slots[page][row]
}

func (c *standingColumn) setSlot(o Ordinal, s slot) {
	page, row := o.locate()
	for int(page) >= len(c.slots) {
		c.slots = append(c.slots, nil)
	}
	if c.slots[page] == nil {
		c.slots[page] = c.slotArena.next()
	}
	present(c.slots[page])[row] = s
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
func (s *standing) hash(o Ordinal) uint64 {
	const factor = 0x9e3779b97f4a7c15
	sum := mix(uint64(s.overdraft) + (uint64(o)|uint64(s.row)<<32)*factor)
	sum = mix(sum + s.version*factor + uint64(s.holds)<<8 + uint64(s.bars))
	return mix(mix(sum+uint64(s.held)) + s.incoming)
}

// plain reports whether an account has no standing, and has a balance that passes its check.
func (a *Accounts) plain(o Ordinal) bool {
	page, row := o.locate()
	return present(a.checks[page])[row] == balanceCheck(present(a.balances[page])[row])
}

// noStanding is the standing of an account that has none.
var noStanding standing

// standingOf returns an account's standing, which must not be changed.
func (a *Accounts) standingOf(o Ordinal) *standing {
	s, _ := a.checkedStanding(o)
	return s
}

// checkedStanding also returns the standing's hash, which is zero if the account has no standing.
func (a *Accounts) checkedStanding(o Ordinal) (s *standing, hash uint64) {
	if a.plain(o) {
		return &noStanding, 0
	}
	if found := a.standings.slotOf(o); a.standings.has(found) {
		s = a.standings.at(found)
		if hash := s.hash(o); s.check == uint32(hash) {
			return s, hash
		}
	}
	a.directory.reportCorruption()
	return &noStanding, 0
}

// changeStanding edits an account's standing, and keeps its mark and its hash in step.
func (a *Accounts) changeStanding(o Ordinal, edit func(*standing)) {
	c := &a.standings
	page, row := o.locate()
	s, before := a.checkedStanding(o)
	if s == &noStanding {
		c.setSlot(o, c.allocate())
		s = c.at(c.slotOf(o))
		*s = standing{}
		present(a.checks[page])[row] ^= hasStanding
	}
	edit(s)
	if s.holds == 0 && s.version == 0 {
		c.free = append(c.free, c.slotOf(o))
		c.setSlot(o, 0)
		present(a.checks[page])[row] ^= hasStanding
		a.tree.addToStanding(o, -before)
		return
	}
	after := s.hash(o)
	s.check = uint32(after)
	a.tree.addToStanding(o, after-before)
}

func accountOf(t *attributes, balance, held int64, c controls) Account {
	return Account{
		ID: t.id, Currency: t.currency, Overdraft: c.overdraftOr(t.overdraft), Balance: balance, Held: held, Version: c.version,
		DebitsBlocked: c.bars&debitsBlocked != 0, CreditsBlocked: c.bars&creditsBlocked != 0, Closed: c.bars&closed != 0,
	}
}
