package statemachine_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/randomlog"
)

// Record.Names is the rule. A statement's effects must equal it, and no fast filter may drop a record that it selects.
func TestEveryFilterFollowsTheRuleOfNames(t *testing.T) {
	t.Parallel()
	kinds := map[ledger.Kind]bool{}
	for seed := range uint64(8) {
		m, err := statemachine.ThisRelease().Open(memfs.New(), statemachine.Options{})
		requireNoError(t, err)
		version := 7 + vsr.Version(seed%2)
		checked := ledger.Position(0)
		for log := randomlog.Draw(randomlog.Spec{Seed: seed, First: version, Last: version, PerVersion: 200, Additions: true}); len(log) > 0; {
			done, _, err := m.Apply(log[:1], true)
			requireNoError(t, errors.Join(err, m.Flush(), m.Compact()))
			log = log[done:]
			for past := m.Past(); checked < past.Last(); {
				checked = max(checked, past.Oldest()-1)
				requireNoError(t, past.Scan(checked+1, int(past.Last()-checked), false, func(b segment.Block) ([]byte, bool) {
					stored, rest, ok := ledger.DecodeRecords(nil, b.Data, b.First, b.Skip, b.Count)
					for i := range stored {
						checkFilters(t, past.Directory(), b, &stored[i])
						checked, kinds[stored[i].Op.Kind] = stored[i].Position, true
					}
					return rest, ok
				}))
			}
		}
		requireNoError(t, m.Close())
	}
	if !kinds[ledger.Adjust] || !kinds[ledger.Guarded] || !kinds[ledger.Assign] || !kinds[ledger.Expiry] {
		t.Errorf("the logs have only the kinds %v", kinds)
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// checkFilters tries a record of a block with each party, and with no account or each of the oldest.
func checkFilters(t *testing.T, d *ledger.Directory, block segment.Block, stored *ledger.StoredRecord) {
	expanded := *stored
	if !expanded.Expand(*d) {
		t.Fatalf("cannot expand %+v", stored)
	}
	r, effects := expanded.Record, new(ledger.EffectFinder).Effects(stored, d)
	accounts, _ := d.AccountsAfter(0, 0, 12)
	for _, account := range append(accounts, ledger.ID{}) {
		ordinal := d.Find(account)
		isLine := slices.ContainsFunc(effects, func(e ledger.Effect) bool { return e.Account == ordinal })
		if isLine != (r.Outcome == ledger.Applied && r.Names(account)) {
			t.Fatalf("%+v has the effects %v, and Names(%v) is %v", r, effects, account, r.Names(account))
		}
		if isLine {
			passed, _, _ := new(d.FilterFor(ordinal)).Decode(nil, block.Data, block.First, int(r.Position-block.First), 1)
			if len(passed) == 0 {
				t.Fatalf("a scan for %v drops %+v", account, r)
			}
		}
		for party := range ledger.Party(3) {
			selection := ledger.Selection{Account: account, Viewer: party}
			selected := d.Select([]ledger.Record{r}, selection)
			if len(selected) > len(d.Prefilter([]ledger.StoredRecord{*stored}, selection)) {
				t.Fatalf("the prefilter for %+v drops %+v", selection, r)
			}
			if shown := r; isLine && d.SightOf(party).Owns(account) && d.SightOf(party).Redact(&shown) && !reflect.DeepEqual(selected, []ledger.Record{shown}) {
				t.Fatalf("the statement for %+v has %+v, and the log has %+v", selection, shown, selected)
			}
		}
	}
}
