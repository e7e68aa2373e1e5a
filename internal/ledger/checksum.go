package ledger

import (
	"encoding/binary"
	"errors"
)

// A checksum guards the accounts against corruption of memory. It has three sums, each modulo
// 2⁶⁴, so a change to any one word of the accounts changes one of them.
//
// Keeping it costs a transfer nothing: a transfer leaves the sum of all balances at zero, and
// the other two sums change only when an account is opened.
type checksum struct {
	balances   uint64
	attributes uint64
	table      uint64 // of the cells of the table that maps ids to ordinals
}

// checksum weighs the attributes by their ordinal, so that equal errors in two accounts don't cancel.
// Every factor is odd, and so loses no bit.
func (t *attributes) checksum(o Ordinal) uint64 {
	const factor = 0x9e3779b97f4a7c15
	sum := binary.LittleEndian.Uint64(t.id[:8])
	sum = sum*factor + binary.LittleEndian.Uint64(t.id[8:])
	sum = sum*factor + uint64(t.overdraft)
	sum = sum*factor + uint64(t.currency[0]) + uint64(t.currency[1])<<8 + uint64(t.currency[2])<<16
	return sum * (2*uint64(o) + 1)
}

// expectedChecksum returns what the accounts should add up to.
func (a *Accounts) expectedChecksum() checksum {
	expected := checksum{attributes: a.attributesSum}
	for _, sum := range a.directory.table.sums {
		expected.table += sum
	}
	return expected
}

// A verification is the progress of [Snapshot.Verify].
type verification struct {
	expected, found  checksum
	accounts, shards int // how many have been added to found
}

// smallTableAccounts is the size up to which a table takes under a millisecond to read.
const smallTableAccounts = 1 << 16

// Verify reads the next count accounts, and the same share of the table. The call that reaches
// the last account returns an error if the snapshot's memory has been corrupted.
//
// A small table is read wholly by that last call, so that a simulation can be repeated. A secret seed
// decides where each cell lies, and so would decide whether a fault between two calls is seen.
func (s *Snapshot) Verify(count int) error {
	v := &s.verification
	for end := min(v.accounts+count, s.count); v.accounts < end; v.accounts++ {
		o := Ordinal(v.accounts + 1)
		page, row := o.locate()
		v.found.balances += uint64(present(s.balances[page])[row])
		v.found.attributes += present(s.pages[page])[row].checksum(o)
	}
	for due := s.shardsDue(); v.shards < due; v.shards++ {
		v.found.table += s.table.shards[v.shards].Load().sum(Ordinal(s.count))
	}
	if v.accounts < s.count {
		return nil
	}
	switch {
	case v.found.balances != v.expected.balances:
		return errors.New("the balances in memory don't sum to zero")
	case v.found.attributes != v.expected.attributes:
		return errors.New("the accounts' attributes in memory fail their checksum")
	case v.found.table != v.expected.table:
		return errors.New("the table of accounts in memory fails its checksum")
	}
	return nil
}

// shardsDue returns how many of the table's shards Verify should have read by now.
func (s *Snapshot) shardsDue() int {
	switch done := s.verification.accounts; {
	case done == s.count:
		return shardCount
	case s.count <= smallTableAccounts:
		return 0
	default:
		return done * shardCount / s.count
	}
}

// VerifyParties checks the ids that [StoredRecord.Expand] has given a transfer. The table must map
// each id back to the record's ordinal, and it does not if the id or the table has been corrupted.
func (d Directory) VerifyParties(r *StoredRecord) error {
	if r.Op.Kind != Transfer || !r.Parties.Known() || d.maps(&r.Op.Debit, r.Parties.Debit) && d.maps(&r.Op.Credit, r.Parties.Credit) {
		return nil
	}
	return errors.New("an account's id in memory does not match the table of accounts")
}

// maps reports whether the table maps an id to an ordinal.
func (d Directory) maps(id *ID, o Ordinal) bool {
	return d.table.find(d.table.hash(id), func(found Ordinal) bool { return found == o }) == o
}

// sum adds up the cells of the accounts up to an ordinal. Later accounts may be inserted meanwhile.
func (s *shard) sum(through Ordinal) (sum uint64) {
	for i := range *s {
		if value := (*s)[i].Load(); cell(value).ordinal() <= through {
			sum += value
		}
	}
	return sum
}
