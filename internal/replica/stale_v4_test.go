package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

// upgradedAfterExpiry returns a cluster at version 5 that lost its first ids at version 4.
func upgradedAfterExpiry(t *testing.T) *restartable {
	c := newRestartableOf(t, version4())
	c.retain(10 * time.Second)
	c.writeEverySecond(30)
	c.upgrade()
	c.writeEverySecond(30)
	if !c.primary().replica.Horizons().Expired(1) {
		t.Fatal("no id was lost before the upgrade")
	}
	return c
}

// A jobWatcher calls a function on the loop after each job, before any tick.
type jobWatcher struct {
	*machine
	afterJob func()
}

func (w jobWatcher) Go(lane work.Lane, job work.Job) {
	w.machine.Go(lane, func() func() {
		then := job()
		return func() {
			if then != nil {
				then()
			}
			w.afterJob()
		}
	})
}

func TestARebuiltReplicaKnowsTheAgeOfTheUpgradeAsSoonAsItKnowsOfTheUpgrade(t *testing.T) {
	c := upgradedAfterExpiry(t)
	var final, recommended ledger.Position
	var age time.Duration
	c.env = func(m *machine) Env {
		return jobWatcher{m, func() {
			if final == 0 {
				final, age = m.replica.Horizons().Final()
				recommended = m.replica.Horizons().Recommended()
			}
		}}
	}
	c.start((c.primary().slot+1)%5, memfs.New())
	c.within(10*time.Second, func() bool { return final != 0 })
	if age < 20*time.Second || recommended != final {
		t.Errorf("30 s after the upgrade, horizon %d has been final for %v, and %d is recommended", final, age, recommended)
	}
}

// Position 1 is the horizon that a blank replica gives to its connections and its clients.
func TestAfterTheUpgradeAHorizonRefusesNoRetryAsStale(t *testing.T) {
	c := upgradedAfterExpiry(t)
	lost, expired, retained := 1, c.lastID-29, c.lastID
	for _, test := range []struct {
		name      string
		ids       []int
		renewable bool
		want      error
	}{
		{"retries with a connection's horizon", []int{expired, retained}, true, nil},
		{"retries that name the horizon", []int{expired, retained}, false, nil},
		{"a lost id", []int{lost}, true, ErrStale},
		{"a retry and a lost id, with a connection's horizon", []int{retained, lost}, true, ErrNotReady},
		{"a retry and a lost id, which name the horizon", []int{retained, lost}, false, ErrStale},
	} {
		w := Write{Count: len(test.ids), Horizon: Horizon{Position: 1, Renewable: test.renewable}}
		for _, id := range test.ids {
			op := ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{1, byte(id >> 8), byte(id)}, Debit: ledger.ID{2}, Credit: ledger.ID{3}, Amount: 1}
			w.Ops = op.Append(w.Ops)
		}
		m := c.machines[(c.primary().slot+1)%5]
		receipts, err := []ledger.Receipt(nil), errors.New("no answer")
		m.after(0, func() {
			m.replica.Submit(m.replica.Prepare(w), func(r []ledger.Receipt, e error) { receipts, err = r, e })
		})
		c.runFor(time.Second)
		if !errors.Is(err, test.want) || err == nil && len(receipts) != w.Count {
			t.Errorf("%s: got %+v and %v, want %v", test.name, receipts, err, test.want)
		}
		for i, receipt := range receipts {
			if receipt.Position != ledger.Position(test.ids[i]) {
				t.Errorf("%s: got %+v, want position %d", test.name, receipt, test.ids[i])
			}
		}
		if last := m.replica.Position(); last != ledger.Position(c.lastID) {
			t.Fatalf("%s: the log has %d operations, want %d", test.name, last, c.lastID)
		}
	}
}
