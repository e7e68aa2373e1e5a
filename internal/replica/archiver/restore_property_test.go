package archiver

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/restore"
	"github.com/ledgerlog/ledgerlog/internal/salvage"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

func datedID(unixNanos int64, n uint64) (id ledger.ID) {
	binary.BigEndian.PutUint64(id[:], uint64(unixNanos/1e6)<<16|0x7000)
	binary.BigEndian.PutUint64(id[8:], 2<<62|n>>2)
	return id
}

// payDated pays Alice 1 ten times, which is enough to close the ids' second. It returns one of those ids, and an unused id of that second.
func (f *fixture) payDated(random *rand.Rand) (used, unused ledger.ID) {
	now := f.machine.State().Applied.Time
	var body []byte
	for range 10 {
		used = datedID(now, random.Uint64())
		body = (&ledger.Op{Kind: ledger.Transfer, ID: used, Debit: bank, Credit: alice, Amount: 1}).Append(body)
	}
	f.execute(vsr.Entry{Kind: vsr.KindOperations}, body)
	return used, datedID(now, random.Uint64())
}

func (f *fixture) revoke(name, token string) {
	f.set(func(s *statemachine.Settings) {
		var err error
		s.Revoked, err = s.Revoked.WithExemptions(name, token)
		f.must(err)
	})
}

// restoredAs returns a new log on the log's archive, whose clock is then set to a time.
func (f *fixture) restoredAs(log byte, to archive.Target, now int64) (*fixture, *restore.Plan) {
	f.Helper()
	plan, err := restore.NewPlan(f.Context(), f.inventory(), to, math.MaxInt64)
	f.must(err)
	disk := memfs.New()
	f.must(f.run(plan, disk, log))
	restored := f.endsAt(disk, plan.Target)
	last := restored.machine.State().Applied
	e := vsr.Entry{Point: vsr.Point{Index: last.Index + 1, View: 1}, Kind: vsr.KindNoop, Parent: last.Hash, Time: max(now, last.Time+1), Age: last.Age}
	f.must(salvage.Execute(restored.machine, []*vsr.Entry{e.Seal(nil)}))
	return restored, plan
}

// An observation is what a live log showed between two entries.
type observation struct {
	statemachine.State
	answers []*ledger.Record // for a prefix of the story's ids
}

// An observedLog has the observations of one log to which a restore can still go.
type observedLog struct {
	*fixture
	seen []observation
}

// A story is a random history of a cluster, through outages of its bucket, prunings and restores.
type story struct {
	random  *rand.Rand
	logs    []*observedLog // the last is live
	outage  bool
	pruned  bool
	ids     []ledger.ID
	paidAt  []ledger.Position // for each id, where the payments of its second ended
	revoked statemachine.Revocations
}

func (s *story) live() *observedLog { return s.logs[len(s.logs)-1] }

func (s *story) observe(f *fixture) observation {
	answers, _, err := f.machine.Lookup(s.ids)
	f.must(err)
	return observation{f.machine.State(), answers}
}

func (s *story) step() {
	f := s.live()
	f.idle = time.Duration(s.random.IntN(10)) * time.Second
	switch n := s.random.IntN(20); {
	case n < 7:
		used, unused := f.payDated(s.random)
		s.ids, s.paidAt = append(s.ids, used, unused), append(s.paidAt, f.machine.Last(), f.machine.Last())
	case n < 15:
		f.execute(vsr.Entry{Kind: vsr.KindCheckpoint}, nil)
	case n < 17:
		f.set(func(next *statemachine.Settings) {
			next.MaxAccounts, next.MaxHolds = 2+s.random.Int64N(1000), s.random.Int64N(1000)
			next.RetainAge, next.RetainBytes = time.Duration(s.random.IntN(3))*20*time.Second, s.random.Int64N(3)*1024
			next.RetainIDs = time.Duration(s.random.IntN(2)) * time.Minute
		})
	case n < 18:
		f.revoke(fmt.Sprint("key-", s.random.IntN(4)), fmt.Sprint(s.random.Uint64()))
		s.revoked = f.machine.State().Settings.Revoked
	default:
		s.outage = !s.outage
	}
	f.seen = append(f.seen, s.observe(f.fixture))
	if !s.outage {
		f.must(f.catchUp())
	}
}

// pickPoint returns the index of an observation, and a target that names its point.
func (s *story) pickPoint(l *observedLog) (int, archive.Target) {
	i := s.random.IntN(len(l.seen))
	if s.random.IntN(2) == 0 {
		return i, archive.Target{Time: time.Unix(0, l.seen[i].Applied.Time)}
	}
	for i+1 < len(l.seen) && l.seen[i+1].Position == l.seen[i].Position {
		i++
	}
	return i, archive.Target{Position: l.seen[i].Position}
}

// checkRestore restores any log to any point, and compares the result with what was observed there.
func (s *story) checkRestore() *fixture {
	l := s.logs[s.random.IntN(len(s.logs))]
	i, target := s.pickPoint(l)
	restored, _ := l.restoredAs(byte(10+len(s.logs)), target, s.live().now().Time.UnixNano())
	got, want := s.observe(restored), l.seen[i]
	if got.Position != want.Position || got.Settings.Limits() != want.Settings.Limits() || got.Settings.Revoked != s.revoked {
		l.Fatalf("a restore to %+v ends at %d with %+v; the log ended at %d with %+v, and later revoked %v",
			target, got.Position, got.Settings, want.Position, want.Settings, s.revoked)
	}
	for j, answer := range want.answers {
		// The new log may hold more records, and its first checkpoints may close the seconds of what had expired.
		runs, ran := got.answers[j] == nil, answer == nil
		if runs && !ran || !runs && ran && s.paidAt[j] >= want.Oldest {
			l.Fatalf("after a restore to %+v, the id paid by position %d has %+v, and not %+v", target, s.paidAt[j], got.answers[j], answer)
		}
	}
	return restored
}

func TestARestoreGivesTheStateAtItsPointInAnyHistory(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := story{random: rand.New(rand.NewPCG(seed, 0))}
			for next := newFixture(t, 1024); len(s.logs) < 4; {
				l := &observedLog{fixture: next}
				s.logs = append(s.logs, l)
				l.execute(vsr.Entry{Kind: vsr.KindCheckpoint}, nil)
				if s.pruned { // a point before the log's first snapshot needs a snapshot of an earlier log
					l.backUp()
				}
				for range 80 {
					s.step()
				}
				l.set(func(*statemachine.Settings) {})
				l.seen = append(l.seen, s.observe(next))
				l.must(l.catchUp())
				if s.random.IntN(2) == 0 {
					i, target := s.pickPoint(l)
					l.pruneBefore(target)
					l.seen, s.pruned = slices.Delete(l.seen, 0, i), true
				}
				for range 12 {
					next = s.checkRestore()
				}
			}
		})
	}
}
