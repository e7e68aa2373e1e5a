package ledger

import (
	"math"
	"math/bits"
)

// An accountRow has all that a payment needs of an account, in a quarter of a cache line. Rows never move.
type accountRow struct {
	balance int64 // in minor units
	// terms has these fields, from the top: the extra (32 bits), the account's currency (16), the length in bits
	// of the overdraft that it was opened with (8), and a check byte that makes the parity of the whole row zero.
	//
	// The extra is [maxParty] plus the slot of the account's [standing]. An account with no standing
	// has a copy of its owner there instead, which saves a party's transfer the cache miss of the [ownerColumn].
	terms uint64
}

const (
	rowExtraShift    = 32
	rowStandingShift = 48 // the terms have a bit from here on only if the account has a standing
	maxParty         = 1<<16 - 1
	rowCurrencyShift = 16
	rowCurrencyMask  = 0xffff << rowCurrencyShift

	rowOverdraftShift = 8
)

// rowPageAccounts makes the list of pages for ten million accounts fit in the first-level cache.
const rowPageAccounts = 4096

type rowPage [rowPageAccounts]accountRow

// parity returns the exclusive or of a word's bytes.
func parity(word uint64) uint8 {
	word ^= word >> 32
	word ^= word >> 16
	return uint8(word ^ word>>8)
}

// newRow returns the row of an account that has no standing.
func newRow(t *attributes, balance int64) accountRow {
	overdraftBits := bits.Len64(uint64(t.overdraft))
	if t.overdraft == Unlimited {
		overdraftBits = math.MaxUint8
	}
	terms := uint64(t.currency.number())<<rowCurrencyShift | uint64(overdraftBits)<<rowOverdraftShift
	return accountRow{balance, terms | uint64(parity(uint64(balance)^terms))}
}

// number returns a different number for each valid currency.
func (c Currency) number() (n uint16) {
	for _, letter := range c {
		if letter >= 'A' {
			letter -= 'A' - '9' - 1
		}
		n = 36*n + uint16(letter-'0')
	}
	return n
}

func (r *accountRow) intact() bool { return parity(uint64(r.balance)^r.terms) == 0 }

// standing returns the slot of the account's standing, or zero.
func (r *accountRow) standing() slot { return slot(max(r.extra(), maxParty) - maxParty) }

func (r *accountRow) extra() uint32 { return uint32(r.terms >> rowExtraShift) }

// setBalance and setExtra change the check byte by the difference, so a row that was corrupt still fails its check.
func (r *accountRow) setBalance(balance int64) {
	r.terms ^= uint64(parity(uint64(r.balance ^ balance)))
	r.balance = balance
}

func (r *accountRow) setExtra(extra uint32) {
	difference := uint64(r.extra()^extra) << rowExtraShift
	r.terms ^= difference | uint64(parity(difference))
}

func (r *accountRow) setStanding(s slot) { r.setExtra(maxParty + uint32(s)) }

// setOwner takes the place of any standing.
func (r *accountRow) setOwner(party Party) { r.setExtra(uint32(party)) }

// ownerOf returns an account's party. The account need not exist.
func (a *Accounts) ownerOf(o Ordinal) Party {
	if a.directory.has(o) {
		if r := a.row(o); r.standing() == 0 && r.intact() {
			return Party(r.extra())
		}
	}
	return a.directory.owner(o)
}

func sameCurrency(x, y *accountRow) bool { return (x.terms^y.terms)&rowCurrencyMask == 0 }

// row returns the row of an account that exists.
func (a *Accounts) row(o Ordinal) *accountRow {
	return &present(a.rows[(o-1)/rowPageAccounts])[(o-1)%rowPageAccounts]
}

// checkedRow returns an account's row, after it has verified the row.
func (a *Accounts) checkedRow(o Ordinal) *accountRow {
	r := a.row(o)
	if !r.intact() {
		a.directory.reportCorruption()
	}
	return r
}

// Balance returns the balance of an account that exists.
func (a *Accounts) Balance(o Ordinal) int64 { return a.checkedRow(o).balance }

// overdrawn reports whether a balance would be past the overdraft that an account was opened with.
// The length of the debt in bits settles that without the account's attributes, unless the overdraft is as long.
func (a *Accounts) overdrawn(o Ordinal, r *accountRow, balance int64) bool {
	debtBits, overdraftBits := bits.Len64(uint64(-min(balance, 0))), int(uint8(r.terms>>rowOverdraftShift))
	return debtBits >= max(overdraftBits, 1) && (debtBits > overdraftBits || a.pastLimit(o, balance))
}

func (a *Accounts) pastLimit(o Ordinal, balance int64) bool {
	return passes(balance, a.directory.overdraft(a.directory.checked(o)))
}

// addToBalance changes the balance in an account's row. No other function does, once the accounts are restored.
func (a *Accounts) addToBalance(o Ordinal, r *accountRow, amount int64) {
	if page, _ := o.locate(); a.shared.has(page) {
		a.preserve(page)
	}
	before, after := r.balance, r.balance+amount
	r.setBalance(after)
	a.tree.add(o, balanceHash(o, after)-balanceHash(o, before))
	if amount != 0 && !a.changes.addQuickly(o, after) {
		a.logChange(o, after)
	}
}
