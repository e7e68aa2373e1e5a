package ledger

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
)

// A [Cut] fixes every account and open hold at its position. It has no terms. Its holds are stored as a
// checkpoint's are. Its accounts are stored without their attributes, which never change:
//
//	account: varint(balance), uvarint(2*held + 1 if more follows), [0, uvarint(party), amended], [controls]
//
// The part that begins with 0 is there if the account has a party. No controls begin with 0.

// A CutPage is a part of a cut. The pages of a cut list its open holds, by deadline and then by position,
// and after those its accounts, in the order of their opening.
type CutPage struct {
	Position  Position
	Digest    [32]byte // see [Digest]
	OpenHolds []Record
	Accounts  []Account
	Next      uint64 // how many holds and accounts precede the next page; zero if this page is the last
	// Ownership is that by which a party's page was filtered. It is zero for other readers.
	Ownership Ownership

	// These describe the cut before, and are zero for a log's first cut.
	PreviousPosition Position
	PreviousDigest   [32]byte
}

// lastingCut is the details of an admin's cut, from cluster version 7. It is in the record because a replay of history knows no versions.
const lastingCut = 1

func (a *Accounts) decideCut(d *Decision, c *Context) Outcome {
	if !c.MayCut {
		return TooManyCuts
	}
	if a.CutLasts(c) {
		d.details = append(d.details, lastingCut)
	}
	return Applied
}

// CutLasts reports whether only an admin's cut may evict a cut that is made in a context.
func (a *Accounts) CutLasts(c *Context) bool {
	return c.MarksLastingCuts && a.directory.writer(c.Writer).Admin
}

// Lasts is [Accounts.CutLasts] for the record of an applied [Cut].
func (r *StoredRecord) Lasts() bool { return len(r.details) > 0 }

// A CutSource is a snapshot from which a cut is first hashed and then encoded, while execution goes on.
type CutSource struct {
	*Snapshot
	ExtraHoldLegs int64 // see [Accounts.ExtraHoldLegs]

	position Position
	id       ID
	hashed   int                    // how many holds and accounts have been hashed
	held     []*[pageAccounts]int64 // what those holds reserve; nil for a page in which they reserve nothing

	// The first call of Hash sorts these.
	byExpiry  []holdEntry
	byAccount []amendment
	parties   []Party // see [Snapshot.owners]

	rows    []byte // working memory
	netting netting
}

// BeginCut takes the snapshot for a cut.
func (a *Accounts) BeginCut(at Position, id ID) *CutSource {
	return &CutSource{Snapshot: a.Snapshot(), ExtraHoldLegs: a.extraLegs, position: at, id: id}
}

// Hash gives a digest, which has the records before the cut, up to count more of the cut's holds or accounts.
// It reports whether the digest now has all.
func (c *CutSource) Hash(digest *Digest, count int) (done bool) {
	if c.held == nil {
		digest.AddCut(c.position, c.id)
		c.held = make([]*[pageAccounts]int64, len(c.pages))
		c.byAccount = c.amendments.sorted(amendment.compare)
		c.byExpiry = c.holdRange(0, c.OpenHolds())
		slices.SortFunc(c.byExpiry, holdEntry.compare)
		c.parties = c.owners()
	}
	if holds := c.OpenHolds(); c.hashed < holds {
		count = min(count, holds-c.hashed)
		for entries := range slices.Chunk(c.byExpiry[c.hashed:][:count], Stride) {
			c.hashHolds(digest, entries)
		}
	} else {
		count = min(count, holds+c.count-c.hashed)
		for o, s := range c.accounts(c.hashed-holds, count) {
			digest.AddAccount(new(accountOf(new(c.unpack(c.checked(o))), s.balance, s.held, s.controls, s.party)))
		}
	}
	c.hashed += count
	return c.hashed == c.OpenHolds()+c.count
}

func (c *CutSource) hashHolds(digest *Digest, entries []holdEntry) {
	var room [Stride]StoredRecord
	c.rows = c.appendHoldRows(c.rows[:0], entries)
	records, rest := room[:len(entries)], c.rows
	for i := range records {
		h, ok := decodeHold(rest, &records[i])
		if !ok {
			c.reportCorruption()
			return
		}
		rest = rest[len(h.row):]
	}
	c.WarmRecords(records)
	debits := make([]net, 0, Stride)
	for i := range records {
		r := &records[i]
		c.netting.sumHold(r)
		debits = append(debits, slices.DeleteFunc(c.netting.nets, func(n net) bool { return !n.change.negative() })...)
		r.Expand(c.Directory)
		digest.AddHold(&r.Record)
	}
	for _, n := range debits { // in a loop of its own, so that its cache misses overlap
		page, row := n.account.locate()
		if c.held[page] == nil {
			c.held[page] = new([pageAccounts]int64)
		}
		c.held[page][row] -= int64(n.change.low)
	}
}

// A cutAccount is what can change of an account.
type cutAccount struct {
	balance, held int64
	party         Party
	controls
}

// accounts yields count accounts, after skipping some. All holds must have been hashed.
func (c *CutSource) accounts(skip, count int) iter.Seq2[Ordinal, cutAccount] {
	return func(yield func(Ordinal, cutAccount) bool) {
		next, _ := slices.BinarySearchFunc(c.byAccount, amendment{account: Ordinal(skip + 1)}, amendment.compare)
		for o, balance := range c.balances(skip, count) {
			s := cutAccount{balance: balance}
			if page, row := o.locate(); c.held[page] != nil {
				s.held = c.held[page][row]
			}
			if c.parties != nil {
				s.party = c.parties[o]
			}
			if next < len(c.byAccount) && c.byAccount[next].account == o {
				s.controls = c.byAccount[next].controls
				next++
			}
			if !yield(o, s) {
				return
			}
		}
	}
}

func (x amendment) compare(y amendment) int { return cmp.Compare(x.account, y.account) }

// AppendHolds encodes count of the cut's holds, after skipping some. Hash must be done.
func (c *CutSource) AppendHolds(b []byte, skip, count int) []byte {
	return c.appendHoldRows(b, c.byExpiry[skip:][:count])
}

// AppendAccounts encodes count of the cut's accounts, after skipping some. Hash must be done.
func (c *CutSource) AppendAccounts(b []byte, skip, count int) []byte {
	for _, s := range c.accounts(skip, count) {
		b = binary.AppendUvarint(binary.AppendVarint(b, s.balance), uint64(s.held)<<1|min(s.version|uint64(s.party), 1))
		if s.party != 0 {
			b = wire.AppendBool(wire.AppendUvarints(b, 0, uint64(s.party)), s.version > 0)
		}
		if s.version > 0 {
			b = s.append(b)
		}
	}
	return b
}

// CutAccounts decodes what [CutSource.AppendAccounts] encoded after skipping some accounts. It passes over the first
// few of those rows, and returns the next count and the bytes after them. It reports false if the rows are malformed.
func (d Directory) CutAccounts(encoded []byte, skipped, pass, count int) (_ []Account, rest []byte, ok bool) {
	if skipped+pass+count > d.count {
		return nil, nil, false
	}
	rows, accounts := wire.NewReader(encoded), make([]Account, 0, count)
	for i := range pass + count {
		balance, word, c := rows.Varint(), rows.Uvarint(), controls{}
		party, amended := Party(0), word&1 != 0
		if ahead := *rows; amended && ahead.Byte() == 0 {
			*rows = ahead
			party, amended = Party(rows.Uvarint()), rows.Bool()
		}
		if amended {
			c = readControls(rows)
		}
		if i >= pass {
			accounts = append(accounts, accountOf(new(d.unpack(d.checked(Ordinal(skipped+i+1)))), balance, int64(word>>1), c, party))
		}
	}
	return accounts, rows.Take(rows.Len()), rows.Err() == nil
}

// CutHolds decodes what [CutSource.AppendHolds] encoded. It passes over the first few rows, and offers the others to take.
// It returns the bytes from the first row that take declines, and reports false if the rows are malformed.
func (d Directory) CutHolds(encoded []byte, pass int, take func(Record) bool) (rest []byte, ok bool) {
	for i := 0; len(encoded) > 0; i++ {
		var r StoredRecord
		h, ok := decodeHold(encoded, &r)
		if !ok || i >= pass && !r.Expand(d) {
			return nil, false
		}
		if i >= pass {
			r.Detach()
			if !take(r.Record) {
				break
			}
		}
		encoded = encoded[len(h.row):]
	}
	return encoded, true
}
