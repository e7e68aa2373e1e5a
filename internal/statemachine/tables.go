package statemachine

import (
	"fmt"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/wire"
)

// This file lists the tables of a checkpoint. A new table needs an element in tablesOf, and a case in
// [stateBuilder.Add]. A table with no rows is not stored, so an earlier cluster version never sees it.

// tablesOf takes a snapshot of the accounts. Both tables have a row for each account, in the order of opening.
func tablesOf(accounts *ledger.Accounts) checkpoint.StateSnapshot {
	s := accounts.Snapshot()
	return checkpoint.StateSnapshot{Release: s.Release, Tables: []checkpoint.TableSnapshot{
		{Name: checkpoint.AttributesTable, AppendOnly: true, Rows: s.Len(), Append: s.AppendAttributes},
		// Verify covers the attributes too, so it goes with the table that is encoded last.
		{Name: checkpoint.BalancesTable, Rows: s.Len(), Append: s.AppendBalances, Verify: s.Verify},
	}}
}

// accountsIn returns how many accounts a checkpoint has.
func accountsIn(m *checkpoint.Manifest) int { return m.Table(checkpoint.AttributesTable).Rows() }

// stateBuilder is a [checkpoint.StateBuilder].
type stateBuilder struct{ *ledger.Restorer }

func newStateBuilder(m *checkpoint.Manifest) checkpoint.StateBuilder {
	return stateBuilder{ledger.NewRestorer(accountsIn(m))}
}

func (b stateBuilder) Add(table string, encoded []byte, rows int) error {
	switch table {
	case checkpoint.AttributesTable:
		return b.AddAttributes(encoded, rows)
	case checkpoint.BalancesTable:
		return b.AddBalances(encoded, rows)
	}
	return fmt.Errorf("a checkpoint has the table %q: %w", table, wire.ErrUnknownFormat)
}

// loadAccounts loads and verifies those of a manifest's accounts that the loader lacks, and
// returns all the accounts. The options must have their defaults filled in.
func loadAccounts(loader *checkpoint.Loader, manifest *checkpoint.Manifest, options Options) (*ledger.Accounts, error) {
	builder, err := loader.Finish(manifest)
	if err != nil {
		return nil, err
	}
	if len(manifest.Table(checkpoint.BalancesTable).Parts) > 1 {
		options.Probe("store: accounts loaded from several parts")
	}
	if builder == nil {
		return ledger.NewAccounts(), nil
	}
	return builder.(stateBuilder).Finish(options.Thresholds.ParallelRestoreRows, options.Scheduler)
}

// readAccounts is loadAccounts with a new loader.
func readAccounts(blobs *blob.Store, manifest *checkpoint.Manifest, options Options) (*ledger.Accounts, error) {
	options = options.WithDefaults()
	loader := checkpoint.NewLoader(blobs, format.NewState, options.Thresholds.ReadAheadRows, options.Scheduler)
	return loadAccounts(loader, manifest, options)
}
