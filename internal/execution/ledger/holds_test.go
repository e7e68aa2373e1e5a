package ledger

import (
	"testing"
	"unsafe"
)

func TestAnyFlippedBitInAHoldOrAStandingIsFound(t *testing.T) {
	id := ID{7}
	holding := func() *Accounts {
		a := populated(3)
		a.Execute(hold(id, 100, leg(1, 2, 5)), new(Resolved), Unbounded())
		a.Execute(valid(NewAmend(ID{1}, AmendTerms{Account: numbered(1), Overdraft: new(int64(50))})), new(Resolved), Unbounded())
		return a
	}
	rowOf := func(a *Accounts) []byte { return a.holds.cells.at(1).data[:a.holds.cells.at(1).size] }
	for name, use := range map[string]func(*Accounts){
		"a read":       func(a *Accounts) { a.OpenHold(ScopedID{ID: id}) },
		"a resolve":    func(a *Accounts) { a.Execute(resolve(id, Post), new(Resolved), Unbounded()) },
		"an expiry":    func(a *Accounts) { a.Execute(&Op{Kind: Expiry, ID: id}, nil, &Context{Time: 100}) },
		"a checkpoint": func(a *Accounts) { a.Snapshot().AppendHolds(nil, 0, 1) },
		"a cut":        func(a *Accounts) { a.BeginCut(1, ID{1}).Hash(NewDigest([32]byte{}), 1) },
	} {
		for bit := -1; bit < 8*len(rowOf(holding())); bit++ {
			a := holding()
			if bit >= 0 {
				rowOf(a)[bit/8] ^= 1 << (bit % 8)
			}
			use(a)
			if err := a.Directory().Corruption(); (err != nil) != (bit >= 0) {
				t.Errorf("with bit %d of a hold flipped, %s reports %v", bit, name, err)
			}
		}
	}
	for name, use := range map[string]func(*Accounts){
		"a read":     func(a *Accounts) { a.Get(numbered(1)) },
		"a transfer": func(a *Accounts) { a.Execute(transfer(1, 3, 1), new(Resolved), Unbounded()) },
		"a resolve":  func(a *Accounts) { a.Execute(resolve(id, Void), new(Resolved), Unbounded()) },
	} {
		for bit := range 8 * unsafe.Sizeof(standing{}) {
			a := holding()
			sound := *a.standings.at(1)
			flipped := []standing{sound}
			bytesOf(flipped)[bit/8] ^= 1 << (bit % 8)
			*a.standings.at(1) = flipped[0]
			use(a)
			if err := a.Directory().Corruption(); (err != nil) != (flipped[0] != sound) { // some bits are padding
				t.Errorf("with bit %d of a standing flipped, %s reports %v", bit, name, err)
			}
		}
	}
}

func TestTheHashCoversHoldsAmendmentsAndWriters(t *testing.T) {
	a := populated(3)
	plain := a.Hash()
	seen := map[uint64]bool{plain: true}
	requireNew := func(what string) {
		if seen[a.Hash()] {
			t.Errorf("%s has not changed the hash", what)
		}
		seen[a.Hash()] = true
	}
	a.Execute(hold(ID{7}, 100), new(Resolved), Unbounded())
	requireNew("a hold with no legs")
	a.Execute(hold(ID{8}, 100, leg(1, 2, 5)), new(Resolved), &Context{Position: 1, MaxHolds: 2})
	requireNew("a hold")
	a.Execute(resolve(ID{7}, Void), new(Resolved), Unbounded())
	a.Execute(resolve(ID{8}, Void), new(Resolved), Unbounded())
	if a.Hash() != plain || a.row(1).standing() != 0 || a.row(2).standing() != 0 || a.SparseBytes() != 0 {
		t.Error("holds that were voided have left a trace")
	}
	a.Execute(valid(NewAmend(ID{1}, AmendTerms{Account: numbered(1), DebitsBlocked: new(true)})), new(Resolved), Unbounded())
	requireNew("an amendment")
	a.Enroll(a.Directory().Sign(Writer{Name: "ann"}, 0), 1)
	requireNew("a writer")
}
