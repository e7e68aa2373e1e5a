package ledger

import (
	"encoding/binary"
	"testing"
	"unsafe"
)

func openedAccounts(count int) *Accounts {
	a := NewAccounts()
	for i := range count {
		op := Op{Kind: OpenAccount, Currency: Currency{'E', 'U', 'R'}, Overdraft: Unlimited}
		binary.BigEndian.PutUint64(op.ID[:], uint64(i+1))
		a.Execute(&op, new(Resolved), Unbounded())
	}
	return a
}

// verifyInSteps takes a snapshot, and verifies it a few accounts at a time.
func verifyInSteps(a *Accounts) (err error) {
	s := a.Snapshot()
	defer s.Release()
	for done := 0; done < s.Len(); done += 100 {
		err = s.Verify(100)
	}
	return err
}

func TestEveryFlippedBitOfAnAccountIsFound(t *testing.T) {
	const flipped = Ordinal(600)
	a := openedAccounts(1001)
	a.Apply(moving(12345, Parties{flipped, 1}))
	attributes := a.directory.attributes(flipped)
	parts := map[string][]byte{
		"id": attributes.id[:], "currency": attributes.currency[:],
		"overdraft": bytesOf(unsafe.Slice(&attributes.overdraft, 1)), "balance": bytesOf(unsafe.Slice(&a.row(flipped).balance, 1)),
	}
	for i := range a.directory.table.shards {
		cells := *a.directory.table.shards[i].Load()
		for at := range cells {
			if cell(cells[at].Load()).ordinal() == flipped {
				parts["cell"] = bytesOf(cells[at : at+1])
			}
		}
	}
	for name, bytes := range parts {
		for bit := range 8 * len(bytes) {
			bytes[bit/8] ^= 1 << (bit % 8)
			if verifyInSteps(a) == nil {
				t.Errorf("bit %d of the %s was not found", bit, name)
			}
			bytes[bit/8] ^= 1 << (bit % 8)
		}
	}
	if err := verifyInSteps(a); err != nil || len(parts) != 5 {
		t.Errorf("with %d parts put back: %v", len(parts), err)
	}
}

func TestFaultInTheTableBetweenStepsIsFoundInAnyShard(t *testing.T) {
	a := openedAccounts(1000)
	for i := range a.directory.table.shards {
		s := a.Snapshot()
		_ = s.Verify(500)
		first := &(*a.directory.table.shards[i].Load())[0]
		first.Store(first.Load() ^ 1<<40)
		if s.Verify(500) == nil {
			t.Fatalf("a fault in shard %d was not found", i)
		}
		first.Store(first.Load() ^ 1<<40)
		s.Release()
	}
}

func TestEachStepReadsItsShareOfALargeTable(t *testing.T) {
	const accounts, steps = 2 * smallTableAccounts, 16
	a := openedAccounts(accounts)
	for _, corrupt := range []bool{false, true} {
		if first := &(*a.directory.table.shards[0].Load())[0]; corrupt {
			first.Store(first.Load() ^ 1<<40)
		}
		s := a.Snapshot()
		for step := 1; step <= steps; step++ {
			err := s.Verify(accounts / steps)
			if read := s.verification.shards; read != step*shardCount/steps || (err != nil) != (corrupt && step == steps) {
				t.Fatalf("step %d ended at shard %d, with error %v", step, read, err)
			}
		}
		s.Release()
	}
}

func TestLaterChangesDoNotDisturbVerification(t *testing.T) {
	a := openedAccounts(10)
	s := a.Snapshot()
	for i := range 5000 {
		a.Execute(&Op{Kind: OpenAccount, ID: ID{0xff, byte(i), byte(i >> 8)}}, new(Resolved), Unbounded())
	}
	a.Apply(moving(5, Parties{1, 4000}))
	if err := s.Verify(s.Len()); err != nil {
		t.Error(err)
	}
}

func BenchmarkVerifyTenMillionAccounts(b *testing.B) {
	a := openedAccounts(10_000_000)
	for b.Loop() {
		s := a.Snapshot()
		if err := s.Verify(s.Len()); err != nil {
			b.Fatal(err)
		}
		s.Release()
	}
}

// moving returns a decision to move money, whatever the rules say.
func moving(amount int64, p Parties) *Decision {
	d := &Decision{Outcome: Applied}
	d.postTransfer(p, amount)
	return d
}
