package ledger

import (
	"reflect"
	"testing"
)

// A fault may change any number of the words between an account and the root, and change them to match.
func TestAWrongBalanceFailsItsReadOrChangesTheHash(t *testing.T) {
	const count = 2*treeFanout*treeFanout*treeFanout + 1
	for _, o := range []Ordinal{1, treeFanout, treeFanout + 1, count - 1, count} {
		a := openedAccounts(count)
		id, sound := a.directory.ID(o), a.Hash()
		a.Get(id)
		if a.directory.Corruption() != nil {
			t.Fatalf("sound account %d fails its check", o)
		}
		before := a.Balance(o)
		a.row(o).setBalance(before + 1)
		difference := balanceHash(o, before+1) - balanceHash(o, before)
		for level := 0; level <= treeLevels; level++ {
			a.Get(id)
			if !a.directory.table.corrupt.Swap(false) {
				t.Errorf("account %d passes its check, with %d levels changed to match", o, level)
			}
			if level < treeLevels {
				a.tree.levels[level][(o-1)>>(treeFanoutBits*(level+1))] += difference
			}
		}
		a.tree.root += difference
		a.Get(id)
		if a.directory.Corruption() != nil || a.Hash() == sound {
			t.Errorf("a tree that matches account %d fails its check, or has the old hash", o)
		}
	}
}

func TestAWrongOverdraftWithAMatchingCheckWordFailsItsRead(t *testing.T) {
	a := openedAccounts(100)
	wrong := a.directory.attributes(50)
	wrong.overdraft += 1000
	wrong.check = wrong.checkWord()
	a.Get(wrong.id)
	if a.directory.Corruption() == nil {
		t.Error("the account passes its check")
	}
}

// The checksum of attributes is linear, and weighs these two accounts by 3 and 5.
func TestWrongOverdraftsOfNeighboursDoNotCancel(t *testing.T) {
	a := openedAccounts(100)
	for o, change := range map[Ordinal]int32{1: 5, 2: -3} {
		wrong := a.directory.attributes(o)
		wrong.overdraft += change
		wrong.check = wrong.checkWord()
	}
	a.Get(a.directory.ID(1))
	if a.directory.Corruption() == nil {
		t.Error("the account passes its check")
	}
}

func TestARestorationBuildsTheSameTreeWithoutGrowingIt(t *testing.T) {
	for _, count := range []int{1, treeFanout, treeFanout + 1, treeFanout*treeFanout*treeFanout + 1} {
		want := populated(count)
		s := want.Snapshot()
		got, err := restore(count, s.AppendAttributes(nil, 0, count), s.AppendBalances(nil, 0, count))
		if err != nil {
			t.Fatal(err)
		}
		for level, nodes := range got.tree.levels {
			if cap(nodes) != len(nodes) {
				t.Errorf("%d accounts: level %d has grown to %d nodes, and needs %d", count, level, cap(nodes), len(nodes))
			}
		}
		for _, a := range []*Accounts{got, want} {
			a.Execute(opening(count+1, Currency{'E', 'U', 'R'}, 0), new(Resolved), Unbounded())
		}
		if !reflect.DeepEqual(got.tree, want.tree) {
			t.Errorf("%d accounts have another tree once restored", count)
		}
	}
}
