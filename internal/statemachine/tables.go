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

const (
	writersTable    = "writers"
	amendmentsTable = "amendments"
	holdsTable      = "holds"

	// partHolds makes a part of a table of holds about as large as a part of the balances, if each hold has few legs.
	partHolds = 16 << 10
)

// tablesOf takes a snapshot of the state. The first two tables have a row for each account, in the order of opening.
func tablesOf(accounts *ledger.Accounts, cuts *cuts) checkpoint.StateSnapshot {
	s, ofCuts := accounts.Snapshot(), cuts.tables()
	tables := []checkpoint.TableSnapshot{
		{Name: checkpoint.AttributesTable, AppendOnly: true, Rows: s.Len(), Append: s.AppendAttributes},
		// Verify covers the attributes too, so it goes with the table that is encoded second.
		{Name: checkpoint.BalancesTable, Rows: s.Len(), Append: s.AppendBalances, Verify: s.Verify},
		{Name: writersTable, AppendOnly: true, Rows: s.Writers(), Append: s.AppendWriters},
		{Name: amendmentsTable, Rows: s.Amended(), Append: s.AppendAmendments},
		{Name: holdsTable, Rows: s.OpenHolds(), Append: s.AppendHolds, MaxPartRows: partHolds},
	}
	return checkpoint.StateSnapshot{Tables: append(tables, ofCuts.Tables...), Release: func() {
		ofCuts.Release()
		s.Release()
	}}
}

// accountsIn returns how many accounts a checkpoint has.
func accountsIn(m *checkpoint.Manifest) int { return m.Table(checkpoint.AttributesTable).Rows() }

// stateBuilder is a [checkpoint.StateBuilder].
type stateBuilder struct {
	*ledger.Restorer
	cuts cuts
}

func newStateBuilder(m *checkpoint.Manifest) checkpoint.StateBuilder {
	b := &stateBuilder{Restorer: ledger.NewRestorer(accountsIn(m))}
	b.ExpectHolds(m.Table(holdsTable).Rows())
	return b
}

func (b *stateBuilder) Add(table string, encoded []byte, rows int) (err error) {
	switch table {
	case checkpoint.AttributesTable:
		return b.AddAttributes(encoded, rows)
	case checkpoint.BalancesTable:
		return b.AddBalances(encoded, rows)
	case writersTable:
		return b.AddWriters(encoded, rows)
	case amendmentsTable:
		return b.AddAmendments(encoded, rows)
	case holdsTable:
		return b.AddHolds(encoded, rows)
	case cutsTable:
		b.cuts, err = decodeCuts(encoded)
		return err
	}
	return fmt.Errorf("a checkpoint has the table %q: %w", table, wire.ErrUnknownFormat)
}

// loadAccounts loads and verifies those of a manifest's accounts that the loader lacks, and
// returns all the accounts, and the list of cuts. The options must have their defaults filled in.
func loadAccounts(loader *checkpoint.Loader, manifest *checkpoint.Manifest, options Options) (*ledger.Accounts, cuts, error) {
	builder, err := loader.Finish(manifest)
	if err != nil {
		return nil, cuts{}, err
	}
	if len(manifest.Table(checkpoint.BalancesTable).Parts) > 1 {
		options.Probe("store: accounts loaded from several parts")
	}
	if builder == nil {
		return ledger.NewAccounts(), cuts{}, nil
	}
	b := builder.(*stateBuilder)
	b.cuts.stagedTo = manifest.End()
	accounts, err := b.Finish(options.Thresholds.ParallelRestoreRows, options.Scheduler)
	return accounts, b.cuts, err
}

// readAccounts is loadAccounts with a new loader.
func readAccounts(blobs *blob.Store, manifest *checkpoint.Manifest, options Options) (*ledger.Accounts, cuts, error) {
	options = options.WithDefaults()
	loader := checkpoint.NewLoader(blobs, format.NewState, options.Thresholds.ReadAheadRows, options.Scheduler)
	return loadAccounts(loader, manifest, options)
}
