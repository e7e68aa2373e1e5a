package statemachine

import (
	"fmt"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// This file lists the tables of a checkpoint. A new table needs an element in tablesOf, and a case in
// [stateBuilder.Begin]. A table with no rows is not stored, so an earlier cluster version never sees it.

const (
	writersTable     = "writers"
	amendmentsTable  = "amendments"
	assignmentsTable = "assignments"
	// holdsTable has every open hold, up to cluster version 6. Later versions have the keyed table holdRowsTable, and the list of its live rows.
	holdsTable, holdPositionsTable, holdRowsTable = "holds", "hold positions", "hold rows"

	// partHolds makes a part of a table of holds about as large as a part of the balances, if each hold has few legs.
	partHolds = 16 << 10
	// verifyStepAccounts is how many accounts one step of a checkpoint verifies, which takes about 5 ms.
	verifyStepAccounts = 512 << 10
)

// tablesOf takes a snapshot of the state. The first two tables have a row for each account, in the order of opening.
func tablesOf(accounts *ledger.Accounts, cuts *cuts, rotation checkpoint.Rotation, holds holdTables) checkpoint.StateSnapshot {
	s, ofCuts := accounts.Checkpoint(rotation.Rewritten), cuts.tables()
	tables := []checkpoint.TableSnapshot{
		{Name: checkpoint.AttributesTable, AppendOnly: true, Rows: s.Len(), Append: s.AppendAttributes},
		{Name: checkpoint.BalancesTable, Rows: s.Len(), Append: s.AppendBalances, Rotation: rotation, AppendChanges: s.AppendChanges},
		{Name: writersTable, AppendOnly: true, Rows: s.Writers(), Append: s.AppendWriters},
		{Name: assignmentsTable, AppendOnly: true, Rows: s.Assignments(), Append: s.AppendAssignments},
		{Name: amendmentsTable, Rows: s.Amended(), Append: s.AppendAmendments},
	}
	tables = append(tables, holds(s)...)
	verify := func() (bool, error) {
		err := s.Verify(verifyStepAccounts)
		return s.Verified(), err
	}
	state := checkpoint.StateSnapshot{Tables: append(tables, ofCuts.Tables...), SparseBytes: accounts.SparseBytes(), Verify: verify, Release: func() {
		ofCuts.Release()
		s.Release()
	}}
	if state.FrozenRows() > 0 {
		state.FrozenBytes = state.SparseBytes
	}
	return state
}

// holdTables is a form in which checkpoints store the open holds.
type holdTables func(*ledger.Snapshot) []checkpoint.TableSnapshot

// sharedHoldTables is the [holdTables] that takes most rows from the previous checkpoint.
func sharedHoldTables(s *ledger.Snapshot) []checkpoint.TableSnapshot {
	return []checkpoint.TableSnapshot{
		{Name: holdPositionsTable, Rows: s.OpenHolds(), Append: s.AppendHoldPositions},
		{Name: holdRowsTable, Rows: s.OpenHolds(), Append: s.AppendHolds, Key: s.HoldPosition, MaxPartRows: partHolds},
	}
}

// openHoldsIn returns how many open holds a checkpoint has.
func openHoldsIn(m *checkpoint.Manifest) int {
	return m.Table(holdsTable).Rows() + m.Table(holdPositionsTable).Rows()
}

// accountsIn returns how many accounts a checkpoint has.
func accountsIn(m *checkpoint.Manifest) int { return m.Table(checkpoint.AttributesTable).Rows() }

// stateBuilder is a [checkpoint.StateBuilder].
type stateBuilder struct {
	*ledger.Restorer
	cuts cuts
}

func newStateBuilder(m *checkpoint.Manifest, team work.Team) checkpoint.StateBuilder {
	b := &stateBuilder{Restorer: ledger.NewRestorer(accountsIn(m), team)}
	b.ExpectHolds(openHoldsIn(m))
	return b
}

func (b *stateBuilder) Begin(run checkpoint.Run) (checkpoint.Decoder, error) {
	var add func(encoded []byte, rows int) error
	switch table := run.Table; {
	case run.Delta && table == checkpoint.BalancesTable:
		add = b.AddChanges
	case run.Delta:
	case table == checkpoint.AttributesTable:
		b.Grow(run.End())
		return checkpoint.Decoder{Decode: b.AddAttributes, Concurrent: true}, nil
	case table == checkpoint.BalancesTable:
		return checkpoint.Decoder{Decode: b.AddBalances, Concurrent: true}, nil
	case table == writersTable:
		add = b.AddWriters
	case table == assignmentsTable:
		add = b.AddAssignments
	case table == amendmentsTable:
		add = b.AddAmendments
	case table == holdPositionsTable:
		add = b.AddHoldPositions
	case table == holdsTable, table == holdRowsTable:
		add = b.AddHolds
	case table == cutsTable:
		add = b.addCuts
	}
	if add == nil {
		return checkpoint.Decoder{}, fmt.Errorf("a checkpoint has the table %q: %w", run.Table, wire.ErrUnknownFormat)
	}
	decode := func(encoded []byte, _, rows int) error { return add(encoded, rows) }
	return checkpoint.Decoder{Decode: decode, Concurrent: run.Delta}, nil
}

func (b *stateBuilder) addCuts(encoded []byte, _ int) (err error) {
	b.cuts, err = decodeCuts(encoded)
	return err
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
	if len(manifest.Table(checkpoint.BalancesTable).Deltas) > 1 {
		options.Probe("store: accounts loaded through several deltas")
	}
	if builder == nil {
		return ledger.NewAccounts(), cuts{}, nil
	}
	b := builder.(*stateBuilder)
	b.cuts.stagedTo = manifest.End()
	accounts, err := b.Finish()
	return accounts, b.cuts, err
}

// readAccounts is loadAccounts with a new loader.
func readAccounts(blobs *blob.Store, manifest *checkpoint.Manifest, options Options) (*ledger.Accounts, cuts, error) {
	options = options.WithDefaults()
	loader := checkpoint.NewLoader(blobs, format.NewState, options.Thresholds.ParallelRestoreRows, options.Scheduler)
	return loadAccounts(loader, manifest, options)
}
