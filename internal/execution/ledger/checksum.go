package ledger

import (
	"errors"
)

// A verification scrubs the memory of a share of the accounts, and of the same share of the table. It adds up their hashes and cells,
// and compares the sums with those that execution keeps. The sums are modulo 2⁶⁴, so a change to any one word changes one of them.
type verification struct {
	first, end           int // the share is the ordinals in (first, end]
	firstShard, endShard int

	expected, found  checksum
	accounts, shards int // found has the share's accounts and shards before these
}

type checksum struct {
	accounts uint64 // of the hashes of their attributes and balances
	balances uint64
	table    uint64 // of the cells of the table that maps ids to ordinals
}

const (
	// shareAccounts is the size of a share, which takes about 10 ms to verify. A fast log has a checkpoint every
	// second or two, and execution copies each page of the share that it changes meanwhile.
	shareAccounts = 1 << 20
	// maxShares makes the shares of a very large ledger larger, so that a timer need not be precise to get through them all.
	maxShares = 32
)

// Shares returns how many calls of [Accounts.Checkpoint] or [Accounts.NextShare] it takes to verify a number of accounts.
func Shares(accounts int64) int { return int(min(max(accounts-1, 0)/shareAccounts+1, maxShares)) }

// NextShare returns a snapshot that serves only to verify the next share of the accounts.
func (a *Accounts) NextShare() *Snapshot {
	shares := Shares(int64(a.directory.count))
	a.sharesTaken++
	return a.snapshot(a.newVerification(a.sharesTaken%shares, shares))
}

func (a *Accounts) newVerification(share, shares int) verification {
	blocks := len(a.tree.levels[blockLevel])
	firstBlock, endBlock := blocks*share/shares, blocks*(share+1)/shares
	v := verification{
		first: firstBlock * blockAccounts, end: min(endBlock*blockAccounts, a.directory.count),
		firstShard: shardCount * share / shares, endShard: shardCount * (share + 1) / shares,
	}
	v.accounts, v.shards = v.first, v.firstShard
	v.expected.accounts = a.tree.withoutStandings(firstBlock, endBlock)
	for i := v.firstShard; i < v.endShard; i++ {
		v.expected.table += a.directory.table.tallies[i].sum
	}
	return v
}

// smallTableAccounts is the size up to which a table takes under a millisecond to read.
const smallTableAccounts = 1 << 16

// Verified reports whether [Snapshot.Verify] has reached its last account.
func (s *Snapshot) Verified() bool { return s.verification.accounts == s.verification.end }

// Verify reads the next count accounts, and the same share of the table. The call that reaches
// the last account returns an error if the snapshot's memory has been corrupted.
//
// A small table is read wholly by that last call, so that a simulation can be repeated. A secret seed
// decides where each cell lies, and so would decide whether a fault between two calls is seen.
func (s *Snapshot) Verify(count int) error {
	v := &s.verification
	end, found := min(v.accounts+count, v.end), v.found
	for o, balance := range s.balances(v.accounts, end-v.accounts) {
		found.balances += uint64(balance)
		found.accounts += s.attributesHash(o) + balanceHash(o, balance)
	}
	v.accounts, v.found = end, found
	for due := s.shardsDue(); v.shards < due; v.shards++ {
		v.found.table += s.table.shards[v.shards].Load().sum(Ordinal(s.count))
	}
	switch {
	case !s.Verified():
	case v.end-v.first == s.count && v.found.balances != 0:
		return errors.New("the balances in memory don't sum to zero")
	case v.found.accounts != v.expected.accounts:
		return errors.New("the accounts in memory fail their checksum")
	case v.found.table != v.expected.table:
		return errors.New("the table of accounts in memory fails its checksum")
	}
	return nil
}

// shardsDue returns the shard of the table that Verify should have reached by now.
func (s *Snapshot) shardsDue() int {
	switch v := &s.verification; {
	case s.Verified():
		return v.endShard
	case s.count <= smallTableAccounts:
		return v.firstShard
	default:
		return v.firstShard + (v.endShard-v.firstShard)*(v.accounts-v.first)/(v.end-v.first)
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
