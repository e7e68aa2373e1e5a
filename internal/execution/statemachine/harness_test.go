package statemachine

import (
	"encoding/binary"
	"math"
	"math/big"
	"math/rand/v2"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

var tiny = Options{MemoryBytes: 2 << 10, Index: idindex.Options{MemoryBytes: 16 << 10, BlockBytes: 256, StepBytes: 512}}

// defaults are the thresholds of a server.
var defaults = Options{}.WithDefaults().Thresholds

// written lists a machine's sealed segments, which must all be on disk.
func written(s *Machine) []checkpoint.Segment {
	history := &s.snapshot.Load().history
	segments := history.Written()
	if len(segments) != history.SealedCount() {
		panic("a sealed segment has not been written")
	}
	return segments
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func mustLoad(accounts *ledger.Accounts, _ cuts, err error) *ledger.Accounts {
	return must(accounts, err)
}

// A tester is a test, a benchmark or one run of a property.
type tester interface {
	Helper()
	Fatal(...any)
	Cleanup(func())
}

func check(t tester, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A chain makes consecutive entries.
type chain struct {
	head    vsr.Base
	version vsr.Version // of every roster
}

func (c *chain) next(kind vsr.Kind, body []byte) *vsr.Entry {
	e := vsr.Entry{Point: vsr.Point{Index: c.head.Index + 1}, Parent: c.head.Hash, Kind: kind, Time: c.head.Time + 1000, Age: c.head.Age + 1000}
	if kind.SetsRoster() {
		e.Roster = &vsr.Roster{Log: vsr.LogID{1}, Seats: [vsr.MaxSlots]vsr.Incarnation{vsr.Incarnation(e.Index)}, Version: c.version}
	}
	sealed := e.Seal(body)
	c.head.Advance(sealed)
	return sealed
}

func (c *chain) operations(ops ...ledger.Op) *vsr.Entry {
	var body []byte
	for _, op := range ops {
		body = op.Append(body)
	}
	return c.next(vsr.KindOperations, body)
}

func numbered(n uint64) (id ledger.ID) {
	binary.BigEndian.PutUint64(id[8:], n+1)
	return id
}

func opening(n uint64) ledger.Op {
	return ledger.Op{Kind: ledger.OpenAccount, ID: numbered(n), Currency: ledger.Currency{'E', 'U', 'R'}, Overdraft: ledger.Unlimited}
}

func transfer(n, debit, credit uint64) ledger.Op {
	return ledger.Op{Kind: ledger.Transfer, ID: numbered(n), Debit: numbered(debit), Credit: numbered(credit), Amount: int64(n) + 1}
}

// settle does all the work that is due.
func settle(t tester, s *Machine) {
	t.Helper()
	for state := s.State(); state.FlushDue || state.CompactDue; state = s.State() {
		check(t, s.Flush())
		check(t, s.Compact())
	}
}

// applyAll executes entries to the end and returns the last one's receipts.
func applyAll(t tester, s *Machine, entries ...*vsr.Entry) (last []ledger.Receipt) {
	t.Helper()
	for len(entries) > 0 {
		done, out, err := s.Apply(entries, true)
		check(t, err)
		entries = entries[done:]
		if done > 0 {
			last = out[done-1]
		}
		settle(t, s)
	}
	return last
}

func open(t tester, fs vfs.FS, options Options) *Machine {
	t.Helper()
	s, err := Open(fs, options)
	check(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

// A workload draws operations that reach every outcome, and repeats old ids with
// and without a change of body.
type workload struct {
	rng      *rand.Rand
	accounts uint64
	sent     []ledger.Op
}

func (w *workload) next() ledger.Op {
	op := transfer(w.accounts+uint64(len(w.sent)), w.account(), w.account())
	switch w.rng.IntN(10) {
	case 0, 1:
		if len(w.sent) > 0 {
			op = w.sent[len(w.sent)-1-w.rng.IntN(min(len(w.sent), 1<<w.rng.IntN(12)))]
		}
		if op.Kind == ledger.Transfer && w.rng.IntN(4) == 0 {
			op.Amount = op.Amount/2 + 1
		}
	case 2, 3, 4:
		op = opening(w.account())
		op.Currency[0] += byte(w.rng.IntN(6) / 5)
		op.Overdraft = []int64{ledger.Unlimited, ledger.Unlimited, 0, 500, math.MaxInt64}[w.rng.IntN(5)]
	case 5:
		op.Amount = math.MaxInt64 - w.rng.Int64N(3)
	case 6:
		op.Memo = make([]byte, 1+w.rng.IntN(1<<w.rng.IntN(11)))
		op.Memo[0] = byte(w.rng.Uint32())
	case 7:
		op.ID[5], op.ID[6], op.ID[8] = byte(len(w.sent)), 0x70, 0x80 // time-ordered
	}
	w.sent = append(w.sent, op)
	return op
}

func (w *workload) account() uint64 { return w.rng.Uint64N(1 + w.rng.Uint64N(w.accounts)) }

// A model is the ledger written as plainly as possible. It shares no logic with
// the real one.
type model struct {
	records  []ledger.Record
	latest   map[ledger.ID]ledger.Position
	accounts map[ledger.ID]ledger.Account
	limit    int64 // on those; zero is none
}

func (m *model) submit(op ledger.Op, time int64, oldest ledger.Position) ledger.Receipt {
	if position := m.latest[op.ID]; position >= oldest {
		first := m.records[position-1]
		if string(first.Op.Append(nil)) != string(op.Append(nil)) {
			return ledger.Receipt{Position: position, Time: first.Time, Outcome: ledger.IDConflict}
		}
		return ledger.Receipt{Position: position, Time: first.Time, Outcome: first.Outcome, Duplicate: true}
	}
	record := ledger.Record{Position: ledger.Position(len(m.records) + 1), Time: time, Outcome: m.execute(op), Op: op}
	m.records, m.latest[op.ID] = append(m.records, record), record.Position
	return ledger.Receipt{Position: record.Position, Time: time, Outcome: record.Outcome}
}

func (m *model) execute(op ledger.Op) ledger.Outcome {
	if _, exists := m.accounts[op.ID]; op.Kind == ledger.OpenAccount && exists {
		return ledger.AccountExists
	} else if op.Kind == ledger.OpenAccount && m.limit > 0 && int64(len(m.accounts)) >= m.limit {
		return ledger.TooManyAccounts
	} else if op.Kind == ledger.OpenAccount {
		m.accounts[op.ID] = ledger.Account{ID: op.ID, Currency: op.Currency, Overdraft: op.Overdraft}
		return ledger.Applied
	}
	debit, debitExists := m.accounts[op.Debit]
	credit, creditExists := m.accounts[op.Credit]
	from := new(big.Int).Sub(big.NewInt(debit.Balance), big.NewInt(op.Amount))
	to := new(big.Int).Add(big.NewInt(credit.Balance), big.NewInt(op.Amount))
	switch {
	case op.Debit == op.Credit:
		return ledger.SameAccount
	case !debitExists:
		return ledger.UnknownDebitAccount
	case !creditExists:
		return ledger.UnknownCreditAccount
	case debit.Currency != credit.Currency:
		return ledger.CurrencyMismatch
	case !from.IsInt64() || !to.IsInt64():
		return ledger.Overflow
	case debit.Overdraft != ledger.Unlimited && from.Int64() < -debit.Overdraft:
		return ledger.InsufficientFunds
	}
	debit.Balance, credit.Balance = from.Int64(), to.Int64()
	m.accounts[op.Debit], m.accounts[op.Credit] = debit, credit
	return ledger.Applied
}
