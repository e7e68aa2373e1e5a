package statemachine

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// A forgetfulTrial sends operations of every kind to a log that forgets their ids. Each "after" that it gives is true.
type forgetfulTrial struct {
	*datedLog
	sent     []ledger.Op
	after    map[ledger.ID]ledger.Position
	ranAt    map[ledger.ID]ledger.Position
	entries  []*vsr.Entry
	receipts [][]ledger.Receipt
	reached  map[ledger.Outcome]int
}

func (f *forgetfulTrial) anyOperation() ledger.Op {
	if f.rng.IntN(2) == 0 {
		return f.sent[len(f.sent)-1-f.rng.IntN(min(len(f.sent), 2<<f.rng.IntN(10)))]
	}
	skew := []time.Duration{0, 0, 4 * time.Second, 5 * time.Second, 30 * time.Hour, year, year + 30*time.Hour, 2 * year, -time.Minute, -2 * year}[f.rng.IntN(10)]
	id := []ledger.ID{datedID(f.rng, f.head.Time+int64(skew)), randomID(f.rng)}[f.rng.IntN(2)]
	op := []ledger.Op{
		transfer(1, 0, 1),
		opening(0),
		{Kind: ledger.Cut},
		must(ledger.NewTransaction(id, ledger.TransactionTerms{Expires: f.head.Time + int64(time.Duration(1+f.rng.IntN(100))*time.Hour)})),
		must(ledger.NewResolve(id, ledger.ResolveTerms{Hold: f.sent[f.rng.IntN(len(f.sent))].ID, Action: ledger.Void})),
		must(ledger.NewAmend(id, ledger.AmendTerms{Account: opening(0).ID, DebitsBlocked: new(false)})),
	}[f.rng.IntN(6)]
	op.ID = id
	f.sent, f.after[id] = append(f.sent, op), f.Last()
	return op
}

func (f *forgetfulTrial) execute(e *vsr.Entry) []ledger.Receipt {
	f.entries, f.receipts = append(f.entries, e), append(f.receipts, applyAll(f.t, f.Machine, e))
	return f.receipts[len(f.receipts)-1]
}

// write executes one entry. No id may run twice, and none may be in doubt while its "after" proves it new.
func (f *forgetfulTrial) write() {
	var afters ledger.Afters
	var body []byte
	ops, since := make([]ledger.Op, 1+f.rng.IntN(6)), []ledger.Position{}
	for i := range ops {
		ops[i] = f.anyOperation()
		since = append(since, (f.after[ops[i].ID]+1)*ledger.Position(f.rng.IntN(2)))
		afters, body = afters.With(ledger.AfterRun{Count: 1, Since: since[i]}), ops[i].Append(body)
	}
	forgotten := f.LastUntraced()
	for i, receipt := range f.execute(f.next(vsr.KindOperations, append(afters.Encode(), body...))) {
		f.reached[receipt.Outcome]++
		switch first := f.ranAt[ops[i].ID]; {
		case receipt.Outcome == ledger.IDInDoubt && (since[i] > forgotten || forgotten == 0 || first > forgotten):
			f.t.Fatalf("%v, which ran at %d, is in doubt since %d, and ids are forgotten through %d", ops[i].ID, first, since[i], forgotten)
		case receipt.Outcome.Unknown():
		case first != 0 && receipt.Position != first:
			f.t.Fatalf("the %v %v ran at %d, and now gets %+v", ops[i].Kind, ops[i].ID, first, receipt)
		default:
			f.ranAt[ops[i].ID] = receipt.Position
		}
	}
}

func TestNoIDRunsTwiceUnderRetainIDs(t *testing.T) {
	t.Parallel()
	reached := map[ledger.Outcome]int{}
	for seed := range uint64(12) {
		l := &datedLog{chain: newDatedChain(7), t: t, rng: rand.New(rand.NewPCG(seed, 7)), Machine: open(t, memfs.New(), tiny)}
		f := &forgetfulTrial{datedLog: l, sent: []ledger.Op{opening(0)}, after: map[ledger.ID]ledger.Position{}, ranAt: map[ledger.ID]ledger.Position{}, reached: reached}
		f.execute(f.next(vsr.KindFounding, Settings{SegmentBytes: 500, CheckpointBytes: 4000, ChunkBytes: 256, RetainAge: time.Minute, RetainIDs: MinRetainIDs}.Encode()))
		for range 50 {
			f.wait([]time.Duration{time.Second, time.Minute, time.Minute, 13 * time.Hour, 13 * time.Hour, year / 3}[f.rng.IntN(6)])
			for range 1 + f.rng.IntN(8) {
				f.write()
			}
		}
		f.requireTheSameInGroups()
	}
	if reached[ledger.IDInDoubt] < 100 || reached[ledger.IDExpired] < 100 || reached[ledger.Applied] < 100 {
		t.Errorf("the outcomes were %v", reached)
	}
}

// requireTheSameInGroups executes the log again, many entries at a time and with restarts.
func (f *forgetfulTrial) requireTheSameInGroups() {
	disk := memfs.New()
	m := open(f.t, disk, tiny)
	for int(m.State().Applied.Index) < len(f.entries) {
		from := int(m.State().Applied.Index)
		to := min(from+1+f.rng.IntN(40), len(f.entries))
		if got, want := applyAll(f.t, m, f.entries[from:to]...), f.receipts[to-1]; !slices.Equal(got, want) {
			f.t.Fatalf("together, the entries from %d end with %v, and one by one %v", from+1, got, want)
		}
		if f.rng.IntN(3) == 0 {
			disk = disk.Clone()
			m = open(f.t, disk, tiny)
		}
	}
	if m.State().Hash != f.State().Hash {
		f.t.Error("the state hashes differ")
	}
}

// The machine is made to run two ids again: one that has a kept receipt, and one that has a record.
func TestVerifyFindsAnIDThatHasRunTwice(t *testing.T) {
	for version, want := range map[vsr.Version]int{6: 0, 7: 2} {
		l := newDatedLog(t, version, Settings{RetainAge: time.Hour})
		kept, retained := transfer(8, 0, 1), transfer(9, 0, 1)
		l.submit(kept)
		l.wait(time.Hour)
		l.thinAll()
		l.submit(retained)
		l.checkpointAfter(0)
		if report := must(Verify(l.disk)); len(report.Repeats) != 0 || report.Kept.Count != 3 {
			t.Fatalf("a sound log gives %+v", report)
		}
		must(l.prepare([]*vsr.Entry{l.operations(kept, retained)}))
		switch work := l.executor.(type) {
		case *frozenExecutor:
			clear(work.receipts)
			work.stages.Deduplicate(work, l.state.accounts, work.receipts)
		case *planExecutor:
			clear(work.receipts)
		}
		must(l.executeGroup())
		l.checkpointAfter(0)
		if report := must(Verify(l.disk)); len(report.Repeats) != want {
			t.Errorf("version %d: found %q", version, report.Repeats)
		}
	}
}
