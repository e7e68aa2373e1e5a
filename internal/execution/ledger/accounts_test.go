package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
)

func numbered(n int) (id ID) {
	binary.BigEndian.PutUint64(id[8:], uint64(n))
	return id
}

func opening(n int, currency Currency, overdraft int64) *Op {
	return &Op{Kind: OpenAccount, ID: numbered(n), Currency: currency, Overdraft: overdraft}
}

func transfer(debit, credit int, amount int64) *Op {
	return &Op{Kind: Transfer, ID: ID{1}, Debit: numbered(debit), Credit: numbered(credit), Amount: amount}
}

// populated has accounts 1 to count, of which each has paid its number to the next.
func populated(count int) *Accounts {
	a := NewAccounts()
	for n := 1; n <= count; n++ {
		a.Execute(opening(n, euro, Unlimited), new(Resolved), Unbounded())
		a.Execute(transfer(n-1, n, int64(n)), new(Resolved), Unbounded())
	}
	return a
}

func TestOutcomes(t *testing.T) {
	a := NewAccounts()
	for i, step := range []struct {
		op   *Op
		want Outcome
	}{
		{transfer(1, 1, 1), SameAccount},
		{transfer(1, 2, 1), UnknownDebitAccount},
		{opening(1, euro, 100), Applied},
		{opening(1, euro, 0), AccountExists},
		{transfer(1, 2, 1), UnknownCreditAccount},
		{opening(2, euro, Unlimited), Applied},
		{opening(3, Currency{'U', 'S', 'D'}, 0), Applied},
		{transfer(3, 1, 1), CurrencyMismatch},
		{transfer(1, 2, 101), InsufficientFunds},
		{transfer(1, 2, 100), Applied},
		{transfer(1, 2, 1), InsufficientFunds},
		{transfer(1, 2, math.MaxInt64), Overflow},
		{transfer(2, 1, 100), Applied},
		{transfer(2, 1, math.MaxInt64), Applied},
		{transfer(2, 1, 1), Overflow}, // of the credit
		{opening(4, euro, 0), Applied},
		{transfer(2, 4, 1), Applied},
		{transfer(2, 4, 1), Overflow}, // of the debit
	} {
		if got := a.Execute(step.op, new(Resolved), Unbounded()); got != step.want {
			t.Fatalf("step %d: got %v, want %v", i, got, step.want)
		}
	}
	if got := a.Get(numbered(2)).Balance; got != math.MinInt64 || a.Audit() != nil {
		t.Errorf("balance %d, audit %v", got, a.Audit())
	}
}

// partiesOf returns the ordinals that the short forms of some transfers have.
func partiesOf(d Directory, ops []Op) (parties []Parties) {
	var long []byte
	for i := range ops {
		ops[i].ID = ID{1}
		long = ops[i].Append(long)
	}
	for _, short := range Split(d.Shorten(long, WriterRef{})) {
		named, _, _ := DecodeLogged(short, new(Op))
		parties = append(parties, named)
	}
	return parties
}

func TestShorteningNeverNamesTheWrongAccount(t *testing.T) {
	const count = 50_000
	a, ops := populated(count), make([]Op, count+100)
	for i := range ops {
		ops[i] = *transfer(i+1, 1, 1)
	}
	// Another account's cell in the table, with the same tag of account count+1.
	a.directory.table.insert(a.directory.table.hash(&ops[count].Debit), 7, func(Ordinal) bool { return false })
	known := 0
	for i, p := range partiesOf(a.Directory(), ops) {
		if p == (Parties{Debit: Ordinal(i + 1), Credit: 1}) && i < count {
			known++
		} else if p != (Parties{}) {
			t.Fatalf("account %d resolved to %+v", i+1, p)
		}
	}
	if known < count-10 || a.Get(ops[count].Debit) != nil {
		t.Errorf("resolved %d of %d", known, count)
	}
}

// Under the race detector, this also shows that resolving takes no lock.
func TestADirectoryResolvesOnlyItsOwnAccountsWhileMoreAreOpened(t *testing.T) {
	const count = 1000
	a, ops := populated(count), make([]Op, 20*count)
	for i := range ops {
		ops[i] = *transfer(i+1, 1, 1)
	}
	directory := a.Directory()
	var opener sync.WaitGroup
	opener.Go(func() {
		for n := count + 1; n <= len(ops); n++ {
			a.Execute(opening(n, euro, 0), new(Resolved), Unbounded())
		}
	})
	for range 2 { // during, and after
		resolved := partiesOf(directory, ops)
		if !resolved[count-1].Known() || slices.ContainsFunc(resolved[count:], Parties.Known) {
			t.Error("the directory did not keep to the accounts that it was taken with")
		}
		opener.Wait()
	}
}

func TestSnapshotsStandStill(t *testing.T) {
	const count = 3*pageAccounts + 7
	a := populated(count)
	churn := func(extra int) {
		a.Execute(opening(extra, euro, 0), new(Resolved), Unbounded())
		for n := 1; n <= count; n += 100 {
			a.Execute(transfer(n, extra, 5), new(Resolved), Unbounded())
		}
	}
	first := a.Snapshot()
	balances := first.AppendBalances(nil, 0, count)
	churn(count + 1)
	second := a.Snapshot()
	later := second.AppendBalances(nil, 0, count+1)
	churn(count + 2)
	if first.Len() != count || !bytes.Equal(first.AppendBalances(nil, 0, count), balances) {
		t.Error("the first snapshot changed")
	}
	first.Release()
	churn(count + 3)
	if !bytes.Equal(second.AppendBalances(nil, 0, count+1), later) {
		t.Error("the second snapshot changed")
	}
}

// Under the race detector, this also shows that a snapshot's reader takes no lock.
func TestASnapshotStandsStillWhileItIsRead(t *testing.T) {
	const count = 2*rowPageAccounts + 7
	a := populated(count)
	for range 20 {
		want := a.Snapshot()
		balances := want.AppendBalances(nil, 0, count)
		want.Release()
		s := a.Snapshot()
		var reader sync.WaitGroup
		reader.Go(func() {
			defer s.Release()
			if !bytes.Equal(s.AppendBalances(nil, 0, count), balances) {
				t.Error("the snapshot changed")
			}
		})
		for n := 2; n <= count; n += 50 {
			a.Execute(transfer(n-1, n, 5), new(Resolved), Unbounded())
		}
		reader.Wait()
	}
}

func TestEveryOverdraftIsKeptExactly(t *testing.T) {
	a, overdrafts := NewAccounts(), []int64{Unlimited, 0, 1, math.MaxInt32, math.MaxInt64}
	for i := range int64(3 * recentOverdrafts) {
		overdrafts = append(overdrafts, math.MaxInt32+1+i%(2*recentOverdrafts), 1<<50)
	}
	for i, overdraft := range overdrafts {
		a.Execute(opening(i+1, euro, overdraft), new(Resolved), Unbounded())
	}
	for i, overdraft := range overdrafts[1:] {
		if got := a.Get(numbered(i + 2)).Overdraft; got != overdraft {
			t.Errorf("an overdraft of %d is read as %d", overdraft, got)
		}
		for amount, want := range map[int64]Outcome{overdraft: Applied, overdraft + 1: InsufficientFunds} {
			var d Decision
			a.Decide(&d, transfer(i+2, 1, amount), new(Resolved), Unbounded())
			if amount > 0 && d.Outcome != want {
				t.Errorf("with an overdraft of %d, a debit of %d gives %v", overdraft, amount, d.Outcome)
			}
		}
	}
	large := bytesOf(a.directory.table.overdrafts.all()[:1])
	for bit := range 8 * len(large) {
		large[bit/8] ^= 1 << (bit % 8)
		a.Get(numbered(5))
		if !a.directory.table.corrupt.Swap(false) {
			t.Errorf("bit %d of a large overdraft flips unnoticed", bit)
		}
		large[bit/8] ^= 1 << (bit % 8)
	}
}

func TestNoTwoCurrenciesHaveOneNumber(t *testing.T) {
	const letters = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	for n := range 36 * 36 * 36 {
		if c := (Currency{letters[n/36/36], letters[n/36%36], letters[n%36]}); int(c.number()) != n {
			t.Fatalf("%v has the number %d, want %d", c, c.number(), n)
		}
	}
}

func newRestorer(count int) *Restorer {
	r := NewRestorer(count, work.Team{Size: 3})
	r.Grow(count)
	return r
}

func restore(count int, attributes, balances []byte) (*Accounts, error) {
	r := newRestorer(count)
	if err := errors.Join(r.AddAttributes(attributes, 0, count), r.AddBalances(balances, 0, count)); err != nil {
		return nil, err
	}
	return r.Finish()
}

func TestASnapshotNeedsNoNewMemory(t *testing.T) {
	const count = 20 * pageAccounts
	a := populated(count)
	before := a.balanceArena.total - len(a.balanceArena.rest)
	defer a.Snapshot().Release()
	for n := 2; n <= count; n++ {
		a.Execute(transfer(n-1, n, 1), new(Resolved), Unbounded())
	}
	if taken := a.balanceArena.total - len(a.balanceArena.rest) - before; taken != 0 {
		t.Errorf("execution had to touch %d new pages", taken)
	}
}

func TestRestore(t *testing.T) {
	for _, count := range []int{0, 1, 3*pageAccounts + 7, 3 << 16} {
		want := populated(count)
		s := want.Snapshot()
		attributes, balances := s.AppendAttributes(nil, 0, count), s.AppendBalances(nil, 0, count)
		restored, err := restore(count, attributes, balances)
		if err != nil {
			t.Fatal(err)
		}
		if restored.Hash() != want.Hash() {
			t.Errorf("%d accounts have another hash once restored", count)
		}
		for n := 1; n <= count; n++ {
			if got := restored.Get(numbered(n)); *got != *want.Get(numbered(n)) {
				t.Fatalf("restored %+v", got)
			}
		}
		if count == 0 {
			continue
		}
		if _, err := restore(count+1, s.AppendAttributes(attributes, 0, 1), s.AppendBalances(balances, 0, 1)); err == nil {
			t.Error("an account was restored twice")
		}
	}
}

func TestAuditFindsMoneyFromNowhere(t *testing.T) {
	a := populated(10)
	a.row(3).balance++
	if err := a.Audit(); err == nil || !strings.Contains(err.Error(), "not conserved") {
		t.Errorf("got %v", err)
	}
	a.row(3).balance--
	a.directory.attributes(1).overdraft = 0
	if err := a.Audit(); err == nil || !strings.Contains(err.Error(), "overdraft") {
		t.Errorf("got %v", err)
	}
}

func FuzzRestore(f *testing.F) {
	s := populated(3).Snapshot()
	f.Add(s.AppendAttributes(nil, 0, 3), s.AppendBalances(nil, 0, 3))
	f.Fuzz(func(t *testing.T, attributes, balances []byte) {
		a, err := restore(3, attributes, balances)
		if err != nil {
			return
		}
		for o := Ordinal(1); int(o) <= a.Directory().Len(); o++ {
			if a.Get(a.Directory().ID(o)).Balance != a.Balance(o) {
				t.Fatalf("account %d can't be found", o)
			}
		}
	})
}
