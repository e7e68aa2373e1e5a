package history

import (
	"encoding/binary"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

var testLog = vsr.LogID{1}

// A store is a real state machine with its posting lists.
type store struct {
	testing.TB
	machine *statemachine.Machine
	lists   *postings.Index
	last    vsr.Point
	now     time.Time // of the last entry
}

func newStore(t testing.TB, disk vfs.FS, options statemachine.Options, settings statemachine.Settings) *store {
	return newStoreAt(t, statemachine.ThisRelease().Versions().Newest, disk, options, settings)
}

func newStoreAt(t testing.TB, version vsr.Version, disk vfs.FS, options statemachine.Options, settings statemachine.Settings) *store {
	s := &store{TB: t, lists: postings.NewIndex(disk, options.Thresholds.Lists, nil), now: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)}
	var err error
	s.machine, err = statemachine.Open(disk, options)
	s.must(err)
	t.Cleanup(func() { s.must(s.machine.Close()) })
	roster := vsr.Roster{Log: testLog, Members: vsr.FirstSlots(3), Version: version}
	s.apply(vsr.Entry{Kind: vsr.KindFounding, Roster: &roster}, settings.Encode(), 1)
	return s
}

func (s *store) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// apply executes an entry some time after the last, and does all of the store's background work.
func (s *store) apply(e vsr.Entry, body []byte, after time.Duration) {
	s.now = s.now.Add(after)
	e.Index, e.Parent, e.Commit, e.Time, e.Age = s.last.Index+1, s.last.Hash, s.last.Index, s.now.UnixNano(), s.machine.State().Applied.Age+after
	entries := []*vsr.Entry{e.Seal(body)}
	s.last = entries[0].Point
	for done := 0; done == 0; {
		var err error
		done, _, err = s.machine.Apply(entries, false)
		s.must(err)
		for state := s.machine.State(); state.FlushDue || state.CompactDue; state = s.machine.State() {
			if state.FlushDue {
				s.must(s.machine.Flush())
			} else {
				s.must(s.machine.Compact())
			}
		}
	}
}

func (s *store) view() *View { return &View{Retained: s.machine.Past(), Lists: s.lists} }

// list does up to some steps of the work on the posting lists.
func (s *store) list(steps int) {
	v := s.view()
	limits := postings.Limits{Wanted: postings.Range{First: v.Retained.Oldest(), Last: v.Retained.Last()}, RoomBytes: math.MaxInt64, Build: true}
	for worked := true; worked && steps > 0; steps-- {
		var err error
		worked, err = s.lists.Step(v, limits)
		s.must(err)
	}
}

func (s *store) anchor(account ledger.ID) Anchor {
	accounts, at, err := s.machine.Accounts([]ledger.ID{account})
	s.must(err)
	return Anchor{Account: accounts[0], At: at}
}

// A fixture is a store with a random history of every kind of operation, and a plain copy of all its records.
type fixture struct {
	*store
	*rand.Rand
	disk            *memfs.FS
	accounts, holds []ledger.ID
	records         []ledger.Record // position p is at p-1
}

func pick[T any](f *fixture, choices ...T) T { return choices[f.IntN(len(choices))] }

func newFixture(t *testing.T, seed uint64, retainBytes int64) *fixture {
	f := &fixture{Rand: rand.New(rand.NewPCG(seed, 0)), disk: memfs.New()}
	options := statemachine.Options{MemoryBytes: pick[int64](f, 0, 8<<10), Index: idindex.Options{MemoryBytes: 1 << 20, BlockBytes: 256}}
	options.Thresholds.Lists = postings.Geometry{LeafWidth: pick[ledger.Position](f, 3, 16, 100), FanOut: pick(f, 2, 3, 4)}
	settings := statemachine.Settings{SegmentBytes: pick[int64](f, 500, 5000), CheckpointBytes: 8000, ChunkBytes: 256, RetainBytes: retainBytes}
	f.store = newStore(t, f.disk, options, settings)
	for i := range pick(f, 3, 12) {
		f.accounts = append(f.accounts, ledger.ID{'a' + byte(i)})
	}
	return f
}

// grow executes an entry of random operations.
func (f *fixture) grow() {
	var body []byte
	for range 1 + f.IntN(40) {
		op := f.anyOp()
		body = op.Append(body)
	}
	if f.IntN(2) == 0 {
		body = f.machine.Past().Directory().Shorten(body, ledger.WriterRef{})
	}
	f.apply(vsr.Entry{Kind: vsr.KindOperations}, body, pick(f, 1, time.Millisecond, 3*time.Second))
	for len(f.records) < int(f.machine.Last()) {
		records, err := f.machine.Records(ledger.Position(len(f.records)+1), 1<<20)
		f.must(err)
		f.records = append(f.records, records...)
	}
}

func datedID(date time.Time, random uint64) (id ledger.ID) {
	binary.BigEndian.PutUint64(id[:], uint64(date.UnixMilli())<<16|0x7000)
	binary.BigEndian.PutUint64(id[8:], random>>2|1<<63)
	return id
}

func (f *fixture) anyLeg() ledger.Leg {
	return ledger.Leg{Debit: pick(f, f.accounts...), Credit: pick(f, f.accounts...), Amount: 1 + f.Int64N(pick[int64](f, 10, 10, 1e6, math.MaxInt64))}
}

func (f *fixture) anyOp() (op ledger.Op) {
	id := datedID(f.now.Add(pick(f, 0, 0, 0, 0, 4*time.Second, -20*time.Second)), f.Uint64())
	memo := pick(f, nil, []byte("rent"), make([]byte, f.IntN(200)))
	var err error
	switch draw := f.IntN(20); {
	case draw < 1:
		op = ledger.Op{Kind: ledger.OpenAccount, ID: pick(f, f.accounts...), Currency: ledger.Currency{'E', 'U', 'R'}, Overdraft: ledger.Unlimited}
	case draw < 2:
		op, err = ledger.NewAmend(id, ledger.AmendTerms{Account: pick(f, f.accounts...), DebitsBlocked: new(f.IntN(5) == 0)})
	case draw < 5 && len(f.holds) > 0:
		op, err = ledger.NewResolve(id, ledger.ResolveTerms{Hold: pick(f, f.holds[max(len(f.holds)-5, 0):]...), Action: pick(f, ledger.Post, ledger.Void)})
	case draw < 11:
		terms := ledger.TransactionTerms{Memo: memo}
		for range f.IntN(4) {
			terms.Legs = append(terms.Legs, f.anyLeg())
		}
		if draw < 9 {
			terms.Expires, f.holds = f.now.Add(pick(f, 4*time.Second, time.Hour)).UnixNano(), append(f.holds, id)
		}
		op, err = ledger.NewTransaction(id, terms)
	default:
		leg := f.anyLeg()
		op = ledger.Op{Kind: ledger.Transfer, ID: id, Debit: leg.Debit, Credit: leg.Credit, Amount: leg.Amount, Memo: memo}
	}
	f.must(err)
	return op
}

// plainScan computes an account's whole statement forwards from the first record. balances[p] is the balance after position p.
func (f *fixture) plainScan(account ledger.ID) (lines []Line, balances []Balance) {
	balances = []Balance{{}}
	for _, r := range f.records {
		b := balances[len(balances)-1]
		if r.Outcome == ledger.Applied && r.Names(account) {
			change, heldChange := plainChange(&r, account)
			b = Balance{b.Balance + change, b.Held + heldChange, true}
			lines = append(lines, Line{r, change, heldChange, b.Balance, b.Held})
		}
		balances = append(balances, b)
	}
	return lines, balances
}

func plainChange(r *ledger.Record, account ledger.ID) (change, heldChange int64) {
	legs := r.HoldLegs
	if r.Op.Kind == ledger.Transaction {
		legs = r.Op.Transaction().Legs
	} else if r.Op.Kind == ledger.Transfer {
		legs = []ledger.Leg{{Debit: r.Op.Debit, Credit: r.Op.Credit, Amount: r.Op.Amount}}
	}
	exact := new(big.Int)
	for _, leg := range legs {
		amount := map[ledger.ID]int64{leg.Debit: -leg.Amount, leg.Credit: leg.Amount}[account]
		change += amount
		exact.Add(exact, big.NewInt(amount))
	}
	if exact.Sign() < 0 {
		heldChange = -change
	}
	switch {
	case r.Op.IsHold():
		return 0, heldChange
	case r.Op.Kind == ledger.Resolve && r.Op.Resolve().Action == ledger.Post:
		return change, -heldChange
	case r.HoldLegs != nil:
		return 0, -heldChange
	}
	return change, 0
}
