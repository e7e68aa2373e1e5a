package ledger

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/base/cacheline"
	"github.com/ledgerlog/ledgerlog/internal/base/wire"
)

// An ownerColumn is a sparse column with each account's [Party]. A page exists once one of its accounts has been assigned,
// so a ledger without parties has none. Any goroutine may read the column, and sees the owners as execution last left them.
//
// The column has no snapshots. Checkpoints and cuts use the list of all assignments, which is only appended to.
type ownerColumn struct {
	pages atomic.Pointer[[]*ownerPage] // the list is copied on write
	arena arena[ownerPage]

	reassignments reassignments
}

const ownerPageAccounts = 4096

// An ownerPage has each party twice in one word, so that a flipped bit gives no account to another party.
type ownerPage [ownerPageAccounts]atomic.Uint32

// An assignment is one applied [Assign].
type assignment struct {
	account Ordinal
	party   Party
}

func (x assignment) hash() uint64 {
	if x.party == 0 {
		return 0
	}
	return mix(uint64(x.account)<<16 | uint64(x.party) | 1<<63)
}

// cell returns an account's word, or nil if its page does not exist. The ordinal may be zero.
func (c *ownerColumn) cell(o Ordinal) *atomic.Uint32 {
	pages := c.pages.Load()
	if pages == nil || int(o/ownerPageAccounts) >= len(*pages) || (*pages)[o/ownerPageAccounts] == nil {
		return nil
	}
	return &(*pages)[o/ownerPageAccounts][o%ownerPageAccounts]
}

func (c *ownerColumn) set(o Ordinal, party Party) {
	if c.cell(o) == nil {
		var pages []*ownerPage
		if old := c.pages.Load(); old != nil {
			pages = slices.Clone(*old)
		}
		pages = append(pages, make([]*ownerPage, max(int(o/ownerPageAccounts)+1-len(pages), 0))...)
		pages[o/ownerPageAccounts] = c.arena.next()
		c.pages.Store(&pages)
	}
	c.cell(o).Store(uint32(party)<<16 | uint32(party))
}

func (c *ownerColumn) reassign(o Ordinal, from, to Party) {
	c.reassignments.mu.Lock()
	defer c.reassignments.mu.Unlock()
	if from != to {
		c.reassignments.add(from, o)
		c.reassignments.add(to, o)
	}
	c.set(o, to)
}

// empty reports whether no account has ever been assigned.
func (c *ownerColumn) empty() bool { return c.pages.Load() == nil }

// appendLine appends the address of an account's word, if it has one.
func (c *ownerColumn) appendLine(lines []cacheline.Address, o Ordinal) []cacheline.Address {
	if word := c.cell(o); word != nil {
		return append(lines, cacheline.Of(word))
	}
	return lines
}

// owner returns the party that an account has now, whatever the directory's age. The account need not exist.
func (d *Directory) owner(o Ordinal) Party {
	cell := d.table.owners.cell(o)
	if cell == nil {
		return 0
	}
	word := cell.Load()
	if Party(word) != Party(word>>16) {
		d.reportCorruption()
		return 0
	}
	return Party(word)
}

func (a *Accounts) assign(next assignment) {
	former := a.directory.owner(next.account)
	a.ownersHash += next.hash() - assignment{next.account, former}.hash()
	a.directory.table.owners.reassign(next.account, former, next.party)
	if r := a.row(next.account); r.standing() == 0 {
		r.setOwner(next.party)
	}
	a.assignments.set(a.assignments.length, next)
}

// Assignments returns the number of assignments that have been applied.
func (s *Snapshot) Assignments() int { return s.assignments.length }

// maxAssignmentBytes bounds a row of [Snapshot.AppendAssignments].
const maxAssignmentBytes = binary.MaxVarintLen32 + binary.MaxVarintLen16

// AppendAssignments encodes count assignments, after skipping some. These bytes never change.
func (s *Snapshot) AppendAssignments(b []byte, skip, count int) []byte {
	for i := range count {
		row := s.assignments.at(skip + i)
		b = wire.AppendUvarints(b, uint64(row.account), uint64(row.party))
	}
	return b
}

// AddAssignments takes the next count assignments, as AppendAssignments encoded them.
func (r *Restorer) AddAssignments(encoded []byte, count int) error {
	for ; count > 0; count-- {
		account, rest, _ := uvarint(encoded)
		party, rest, ok := readParty(rest)
		if !ok || account == 0 || account > uint64(r.accounts.directory.count) {
			break
		}
		r.accounts.assign(assignment{Ordinal(account), party})
		encoded = rest
	}
	return endRows("assignments", encoded, count)
}

// owners returns each account's party as of the snapshot, by ordinal. It is nil if no account has been assigned.
func (s *Snapshot) owners() []Party {
	if s.assignments.length == 0 {
		return nil
	}
	owners := make([]Party, s.count+1)
	for i := range s.assignments.length {
		if row := s.assignments.at(i); s.has(row.account) {
			owners[row.account] = row.party
		} else {
			s.reportCorruption()
		}
	}
	return owners
}
