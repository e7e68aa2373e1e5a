package ledger

import (
	"bytes"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"unsafe"
)

// Thousands of holds make the buckets split, the heap and the tree deep, and every structure several pages long.
func TestManyHoldsExpireInOrderAndSnapshotsKeepThem(t *testing.T) {
	const accounts = 1500
	a, rng, c := populated(accounts), rand.New(rand.NewPCG(1, 2)), Unbounded()
	open := map[ID]holdEntry{}
	inBothOrders := func(s *Snapshot) []byte {
		return s.AppendHolds(s.AppendHoldsInHeapOrder(nil, 0, s.OpenHolds()), 0, s.OpenHolds())
	}
	var snapshots []*Snapshot
	var encoded [][]byte
	for n := 1; n <= 20_000; n++ {
		c.Position++
		terms := TransactionTerms{Expires: 1 + rng.Int64N(3000), Memo: make([]byte, rng.IntN(300)), Legs: []Leg{leg(1+rng.IntN(700), 701+rng.IntN(800), 1)}}
		a.Execute(valid(NewTransaction(numbered(n), terms)), nil, c)
		open[numbered(n)] = holdEntry{holdKey: holdKey{terms.Expires, c.Position}}
		id := numbered(1 + rng.IntN(n))
		if _, isOpen := open[id]; (a.Execute(resolve(id, Post), nil, c) == Applied) != isOpen {
			t.Fatalf("hold %v is open: %t, but its resolve says otherwise", id, isOpen)
		}
		delete(open, id)
		if n%1000 == 0 {
			s := a.Snapshot()
			snapshots, encoded = append(snapshots, s), append(encoded, inBothOrders(s))
		}
		if len(snapshots) > 0 && rng.IntN(800) == 0 {
			i := rng.IntN(len(snapshots))
			if !bytes.Equal(inBothOrders(snapshots[i]), encoded[i]) {
				t.Fatal("a snapshot's holds have changed")
			}
			snapshots[i].Release()
			snapshots, encoded = slices.Delete(snapshots, i, i+1), slices.Delete(encoded, i, i+1)
		}
	}

	s, r := a.Snapshot(), newRestorer(accounts)
	rows := s.AppendHoldsInHeapOrder(nil, 0, len(open))
	if r.AddAttributes(s.AppendAttributes(nil, 0, accounts), 0, accounts) != nil || r.AddBalances(s.AppendBalances(nil, 0, accounts), 0, accounts) != nil || r.AddHolds(rows, len(open)) != nil {
		t.Fatal("the snapshot can't be restored")
	}
	if restored, err := r.Finish(); err != nil || restored.Hash() != a.Hash() || !bytes.Equal(inBothOrders(restored.Snapshot()), inBothOrders(s)) {
		t.Error("the restored holds differ, or are in another order")
	}

	c.Time = 3000
	for i, want := range slices.SortedFunc(maps.Keys(open), func(x, y ID) int { return open[x].compare(open[y]) }) {
		if i%50 == 0 {
			a.WarmExpiries(c.Time)
		}
		if op, _ := a.DueExpiry(c.Time); op.ID != want || a.Execute(&op, nil, c) != Applied {
			t.Fatalf("hold %v expires where %v should", op.ID, want)
		}
	}
	if a.OpenHolds() != 0 || !a.standings.empty() || a.Directory().Corruption() != nil {
		t.Errorf("%d holds are left, or a standing, or %v", a.OpenHolds(), a.Directory().Corruption())
	}
}

// The state hash shows a hold that expires late or out of turn. The list must only keep the replica running until then.
func TestAFlippedBitInTheListOfHoldsEndsNoHoldEarly(t *testing.T) {
	const holds, due = 2*groupHolds + 10, 70
	parts := func(l *holdList) [][]byte {
		g := &l.groups[0]
		return [][]byte{bytesOf(unsafe.Slice(&g.open, 1)), bytesOf(unsafe.Slice(&g.listed, 1)), bytesOf(g.entries[:1]), bytesOf(l.winners[0]), bytesOf(l.winners[1])}
	}
	holding := func() *Accounts {
		a, c := populated(2), Unbounded()
		for ; c.Position <= holds; c.Position++ {
			a.Execute(hold(numbered(int(c.Position)), int64(c.Position), leg(1, 2, 1)), new(Resolved), c)
		}
		return a
	}
	for part, memory := range parts(&holding().holds.list) {
		for bit := 0; bit < 8*len(memory); bit += 3 {
			a := holding()
			parts(&a.holds.list)[part][bit/8] ^= 1 << (bit % 8)
			a.Snapshot().AppendHolds(nil, 0, holds)
			a.WarmExpiries(due)
			op, isDue := a.DueExpiry(due)
			for isDue && a.Execute(&op, nil, &Context{Time: due}) == Applied {
				op, isDue = a.DueExpiry(due)
			}
			for n := due + 1; n <= holds; n++ {
				if !a.IsOpenHold(ScopedID{ID: numbered(n)}) {
					t.Fatalf("with bit %d of part %d flipped, hold %d has ended early", bit, part, n)
				}
			}
		}
	}
}

func TestAHintBesideExecutionFindsNoHoldThatEndedBefore(t *testing.T) {
	const holds, window = 5000, 1000
	type published struct {
		hint         *HoldHint
		endedThrough int
	}
	a, latest, done := populated(2), new(atomic.Pointer[published]), make(chan struct{})
	latest.Store(&published{a.HoldHint(), 0})
	go func() {
		defer close(done)
		for n := 1; n <= holds; n++ {
			a.Execute(hold(numbered(n), 100, leg(1, 2, 1)), new(Resolved), Unbounded())
			if n > window {
				a.Execute(resolve(numbered(n-window), Void), nil, Unbounded())
			}
			latest.Store(&published{a.HoldHint(), max(n-window, 0)})
		}
	}()
	for p := latest.Load(); p.endedThrough < holds-window; p = latest.Load() {
		p.hint.WasJustOpen(ScopedID{ID: numbered(p.endedThrough + 1)})
		if n := p.endedThrough / 2; p.hint.WasJustOpen(ScopedID{ID: numbered(n)}) {
			t.Errorf("hold %d is found after hold %d has ended", n, p.endedThrough)
		}
	}
	<-done
	for n := 1; n <= holds; n++ {
		if found := a.HoldHint().WasJustOpen(ScopedID{ID: numbered(n)}); found != (n > holds-window) {
			t.Fatalf("at rest, hold %d is found: %t", n, found)
		}
	}
}

func TestAScanOfHoldsReportsASignatureThatHidesAHold(t *testing.T) {
	a, c := populated(3), Unbounded()
	for ; c.Position <= 3*groupHolds; c.Position++ {
		a.Execute(hold(numbered(int(c.Position)), math.MaxInt64, leg(1, 2+int(c.Position%2), 1)), new(Resolved), c)
	}
	scan := func() []MadeHold { return a.SnapshotOfHolds().ScanHolds(3, a.HoldsNaming(3), math.MaxInt64, 1000) }
	if found := scan(); len(found) != 3*groupHolds/2 || a.Directory().Corruption() != nil {
		t.Fatalf("found %d holds, and %v", len(found), a.Directory().Corruption())
	}
	lowest := signatureOf(3) & -signatureOf(3)
	a.holds.list.groups[1].entries[0].names &^= lowest
	a.holds.list.groups[1].entries[1].names &^= lowest
	scan()
	if a.Directory().Corruption() == nil {
		t.Error("a hold is hidden, and no corruption is reported")
	}
}

func TestASnapshotKeepsItsHoldsWhileTheirGroupsEndAndOthersBegin(t *testing.T) {
	a, c := populated(2), Unbounded()
	turnOver := func(count int) {
		for range count {
			c.Position++
			a.Execute(hold(numbered(int(c.Position)), int64(c.Position), leg(1, 2, 1)), new(Resolved), c)
			if op, due := a.DueExpiry(int64(c.Position) - 3*groupHolds); due {
				a.Execute(&op, nil, &Context{Time: math.MaxInt64})
			}
		}
	}
	turnOver(10 * groupHolds)
	want, s := a.Snapshot(), a.Snapshot()
	rows := string(want.AppendHolds(nil, 0, 3*groupHolds))
	want.Release()
	turnOver(10 * groupHolds)
	if a.OpenHolds() != 3*groupHolds || string(s.AppendHolds(nil, 0, 3*groupHolds)) != rows {
		t.Errorf("%d holds are open, or the snapshot has changed", a.OpenHolds())
	}
}

// BenchmarkScanHolds looks for an account's one hold, which is the last of a million.
func BenchmarkScanHolds(b *testing.B) {
	const accounts, holds = 100_000, 1_000_000
	a, c, random := populated(accounts), Unbounded(), rand.New(rand.NewPCG(1, 2))
	for ; c.Position < holds; c.Position++ {
		a.Execute(hold(numbered(int(c.Position)), math.MaxInt64, leg(2+random.IntN(accounts/2-1), accounts-random.IntN(accounts/2), 1)), new(Resolved), c)
	}
	a.Execute(hold(numbered(holds), math.MaxInt64, leg(1, 2, 1)), new(Resolved), c)
	for b.Loop() {
		s := a.SnapshotOfHolds()
		if found := s.ScanHolds(1, 1, math.MaxInt64, 50); len(found) != 1 || a.OpenHolds() < holds-1 {
			b.Fatalf("found %d of %d holds", len(found), a.OpenHolds())
		}
		s.Release()
	}
}
