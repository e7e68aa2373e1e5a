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

// controls are the fields of an account that an amendment sets.
type controls struct {
	overdraft int64
	version   uint64
	bars      bars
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

// hash is a standing's share of its account's leaf in the hash tree. The zero standing adds nothing.
func (s *standing) hash(o Ordinal) uint64 {
	if *s == (standing{}) {
		return 0
	}
	const factor = 0x9e3779b97f4a7c15
	sum := mix(uint64(s.overdraft) + uint64(o)*factor)
	sum = mix(sum + s.version*factor + uint64(s.holds)<<8 + uint64(s.bars))
	return mix(mix(sum+uint64(s.held)) + s.incoming)
}

// plain reports whether an account has no standing, and has a balance that passes its check.
func (a *Accounts) plain(o Ordinal) bool {
	page, row := o.locate()
	return a.checks[page][row] == balanceCheck(a.balances[page][row])
}

// standingOf returns an account's standing, which is zero if it has none.
func (a *Accounts) standingOf(o Ordinal) standing {
	if a.plain(o) {
		return standing{}
	}
	s, found := a.standings[o]
	if !found || s.check != uint32(s.hash(o)) {
		a.directory.reportCorruption()
	}
	return s
}

// changeStanding edits an account's standing, and keeps its mark and its hash in step.
func (a *Accounts) changeStanding(o Ordinal, edit func(standing) standing) {
	before := a.standingOf(o)
	before.check = 0
	after := edit(before)
	had, has, hash := before != standing{}, after != standing{}, after.hash(o)
	a.tree.add(o, hash-before.hash(o))
	if had != has {
		page, row := o.locate()
		a.checks[page][row] ^= hasStanding
	}
	if has {
		after.check = uint32(hash)
		a.standings[o] = after
	} else {
		delete(a.standings, o)
	}
}

func accountOf(t *attributes, balance, held int64, c controls) Account {
	return Account{
		ID: t.id, Currency: t.currency, Overdraft: c.overdraftOr(t.overdraft), Balance: balance, Held: held, Version: c.version,
		DebitsBlocked: c.bars&debitsBlocked != 0, CreditsBlocked: c.bars&creditsBlocked != 0, Closed: c.bars&closed != 0,
	}
}
