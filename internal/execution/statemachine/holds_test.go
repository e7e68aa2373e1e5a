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

func holdUntil(id ledger.ID, expires int64) ledger.Op {
	return must(ledger.NewTransaction(id, ledger.TransactionTerms{Legs: []ledger.Leg{{Debit: numbered(0), Credit: numbered(1), Amount: 1}}, Expires: expires}))
}

func post(id, hold ledger.ID) ledger.Op {
	return must(ledger.NewResolve(id, ledger.ResolveTerms{Hold: hold, Action: ledger.Post}))
}

func TestAHoldPastItsDeadlineCannotBePostedWhileItWaitsToExpire(t *testing.T) {
	const holds = 2000
	log, s := newDatedChain(5), open(t, memfs.New(), Options{})
	ops, deadline := []ledger.Op{opening(0), opening(1)}, log.head.Time+3000 // the time of the third entry
	for n := range uint64(holds) {
		ops = append(ops, holdUntil(numbered(10+n), deadline))
	}
	applyAll(t, s, log.next(vsr.KindFounding, DefaultSettings().Encode()), log.operations(ops...))
	receipts := applyAll(t, s, log.operations(post(numbered(2), ops[2].ID), post(numbered(3), ops[len(ops)-1].ID)))
	if left := s.State().OpenHolds; left == 0 || left == holds || receipts[0].Outcome != ledger.HoldExpired || receipts[1].Outcome != ledger.HoldExpired {
		t.Fatalf("%d holds are left, and the resolves got %v", left, receipts)
	}
	applyAll(t, s, log.operations(), log.operations(), log.operations())
	if accounts, _, err := s.Accounts([]ledger.ID{numbered(0)}); err != nil || accounts[0].Held != 0 || accounts[0].Balance != 0 || s.State().NextDeadline != 0 {
		t.Errorf("after expiry the debtor is %+v (%v), and %d holds are open", accounts[0], err, s.State().OpenHolds)
	}
}

func TestALookUpGivesAnOpenHoldsRecordInPlaceOfItsKeptReceipt(t *testing.T) {
	log, s, settings := newDatedChain(7), open(t, memfs.New(), tiny), DefaultSettings()
	settings.RetainAge = time.Hour
	hold := holdUntil(numbered(2), log.head.Time+int64(year))
	applyAll(t, s, log.next(vsr.KindFounding, settings.Encode()), log.operations(opening(0), opening(1), hold, transfer(3, 0, 1)))
	for range 4 {
		log.wait(2 * time.Hour)
		applyAll(t, s, log.next(vsr.KindCheckpoint, nil))
		found, _, err := s.Lookup([]ledger.ID{hold.ID, numbered(3)})
		if err != nil || !found[0].Op.Equal(&hold) || !found[1].Expired() {
			t.Fatalf("a look-up gives %+v and %+v, %v", found[0], found[1], err)
		}
	}
}

// An id is lost in two ways: its second closes, or its kept receipt is dropped.
func TestAnOpenHoldOutlivesAllTraceOfItsID(t *testing.T) {
	for _, c := range []struct {
		dated     bool
		retainIDs time.Duration
	}{{true, 0}, {true, MinRetainIDs}, {false, MinRetainIDs}} {
		log, s, rng := newDatedChain(5), open(t, memfs.New(), tiny), rand.New(rand.NewPCG(1, 2))
		settings := DefaultSettings()
		settings.RetainAge, settings.RetainIDs = time.Hour, c.retainIDs
		ops := []ledger.Op{opening(0), opening(1), holdUntil(numbered(2), log.head.Time+int64(year))}
		for range minIDsToClose {
			ops = append(ops, holdUntil(datedID(rng, log.head.Time), log.head.Time+int64(year)))
		}
		place, afterwards := 2, ledger.Applied
		if c.dated {
			place, afterwards = 3, ledger.IDExpired
		}
		hold, want := ops[place], applyAll(t, s, log.next(vsr.KindFounding, settings.Encode()), log.operations(ops...))[place]
		want.Duplicate = true
		for range 4 {
			log.wait(2 * MinRetainIDs)
			applyAll(t, s, log.next(vsr.KindCheckpoint, nil))
		}
		if found, _, err := s.Lookup([]ledger.ID{hold.ID}); err != nil || found[0] == nil || !found[0].Op.Equal(&hold) || must(s.LookupReceipts([]*ledger.Op{&hold}))[0] != want {
			t.Fatalf("a look-up gives %+v, %v", found, err)
		}
		if found, _, _, err := s.Holds(ledger.Party(0).Scoped(hold.ID)); err != nil || !found[0].Op.Equal(&hold) {
			t.Fatalf("the hold reads as %+v, %v", found, err)
		}
		impostor, conflict := opening(9), ledger.Receipt{Position: want.Position, Time: want.Time, Outcome: ledger.IDConflict}
		impostor.ID = hold.ID
		if early, got := must(s.LookupReceipts([]*ledger.Op{&impostor})), applyAll(t, s, log.operations(impostor)); early[0] != conflict || got[0] != conflict {
			t.Fatalf("an opening with the hold's id got %v from the pre-check, and %v from the log", early, got)
		}
		_, got, err := s.Apply([]*vsr.Entry{log.operations(), log.operations(hold), log.operations(post(numbered(3), hold.ID)), log.operations(hold)}, true)
		if err != nil || got[1][0] != want || got[2][0].Outcome != ledger.Applied || got[3][0].Outcome != afterwards || got[3][0].Duplicate {
			t.Errorf("with %+v, a retry, a resolve and a retry got %v, %v", c, got, err)
		}
	}
}

// One machine runs on, and the other restarts all the time, before and after the upgrade. A tenth of the holds stay open.
func TestCheckpointsShareTheRowsOfOpenHolds(t *testing.T) {
	options, fs, random := tiny, memfs.New(), rand.New(rand.NewPCG(1, 1))
	options.Thresholds.PartRows = 8
	steady, restarted, log := open(t, memfs.New(), options), open(t, fs, options), newDatedChain(6)
	execute := func(entries ...*vsr.Entry) {
		applyAll(t, steady, entries...)
		applyAll(t, restarted, entries...)
	}
	execute(log.next(vsr.KindFounding, DefaultSettings().Encode()), log.operations(opening(0), opening(1)))
	var pending []ledger.ID
	var listed, written int // rows, in the checkpoints of version 7
	for step, n := 0, uint64(2); step < 80; step++ {
		var ops []ledger.Op
		for range random.IntN(40) {
			ops, n = append(ops, holdUntil(numbered(n), log.head.Time+int64(time.Hour)-random.Int64N(1e9))), n+1
			if random.IntN(10) > 0 {
				pending = append(pending, ops[len(ops)-1].ID)
			}
		}
		for ; len(pending) > 150; n++ {
			i := random.IntN(20)
			ops, pending = append(ops, post(numbered(n), pending[i])), slices.Delete(pending, i, i+1)
		}
		execute(log.operations(ops...))
		if step == 15 {
			log.version = 7
			execute(log.next(vsr.KindUpgrade, nil))
		}
		execute(log.next(vsr.KindCheckpoint, nil))
		if restarted.State().Checkpoint != steady.State().Checkpoint || restarted.State().Hash != steady.State().Hash {
			t.Fatalf("step %d has the states %+v and %+v", step, steady.State(), restarted.State())
		}
		if random.IntN(3) == 0 {
			check(t, restarted.Close())
			restarted = open(t, fs, options)
		}
		manifest := steady.store.Newest().Contents
		rows, open := manifest.Table(holdRowsTable), manifest.Table(holdPositionsTable).Rows()
		if rows.Rows() > 2*open {
			t.Fatalf("step %d stores %d rows for %d open holds", step, rows.Rows(), open)
		}
		listed += open
		for _, part := range rows.Parts {
			if part.Behind == 0 {
				written += part.Rows
			}
		}
	}
	if report := must(Verify(fs)); written > listed/4 || len(report.Problems) > 0 || report.OpenHolds != steady.State().OpenHolds {
		t.Errorf("checkpoints wrote %d rows to list %d, and the last has %d holds and the problems %v", written, listed, report.OpenHolds, report.Problems)
	}
}
