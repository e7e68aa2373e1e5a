// Package importer makes the data directory of a new log from CSV files of accounts and payments, offline.
//
// Every row is executed under the ledger's rules, in an entry that has the row's own time. The result is what
// package salvage leaves: a log that seats nobody, on which `ledgerlog init` founds the cluster.
//
// Start reading at [Run]. accounts.go and payments.go have the columns of the files. Journal: journal/import-executes-each-row.md.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive/salvage"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/datadir"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// Options describe the files, and the cluster that an import makes.
type Options struct {
	Accounts, History File           // History may have no reader
	Separator         rune           // between the fields of both
	Ignore            []string       // the headings of columns that are not to be read
	Zone              *time.Location // of the times that have none; nil refuses those
	SentBy            Sender         // of the payments that state no party
	Now               time.Time

	Cluster    string
	Slot       vsr.Slot
	Log        vsr.LogID // must be new at each run
	Membership vsr.Membership
	// Settings are those of the new log, except that it has no limit on retention. History would otherwise expire before it can be archived.
	Settings statemachine.Settings
	Machine  statemachine.Options

	// Advanced is told the counts so far.
	Advanced func(Result)
}

// A Sender says who would send a payment again that has an id, and debits only accounts of one party. The zero value refuses such a payment.
type Sender string

// The senders.
const (
	SentByOwner    Sender = "owner"    // that party
	SentByOperator Sender = "operator" // a certificate with the write or admin role
)

// A Result says what has been imported.
type Result struct {
	Accounts, Payments int64
	Position           ledger.Position
}

// Run fills a directory that is empty, or holds an interrupted import. The caller must hold its lock. No replica can start
// on it until Run has returned nil, and after an error it is empty. The error for the first line at fault is a [*LineError].
func Run(ctx context.Context, disk vfs.FS, o Options) (Result, error) {
	if err := datadir.BeginImport(disk); err != nil {
		return Result{}, err
	}
	r := run{Options: o}
	if err := r.fill(ctx, disk); err != nil {
		return Result{}, errors.Join(err, datadir.AbandonImport(disk))
	}
	return r.result, nil
}

type run struct {
	Options
	machine *statemachine.Machine
	result  Result
	last    vsr.Point
}

func (r *run) fill(ctx context.Context, disk vfs.FS) error {
	accounts, payments, err := r.openFiles()
	if err != nil {
		return err
	}
	if r.machine, err = statemachine.Open(disk, r.Machine); err != nil {
		return err
	}
	err = r.build(ctx, accounts, payments)
	base := r.machine.State().Applied
	if err := errors.Join(err, r.machine.Close()); err != nil {
		return err
	}
	if err := salvage.ResetLog(disk, base, base.View); err != nil {
		return err
	}
	return datadir.EndImport(disk, r.Cluster, r.Slot, base.Roster.Version)
}

// openFiles reads the accounts, and the header of the history. That header is read first, so that a mistake in it shows at once.
func (r *run) openFiles() (accounts []account, payments *history, err error) {
	payments = &history{options: &r.Options, owners: map[ledger.ID]ledger.Party{}}
	if r.History.Reader != nil {
		if payments.table, err = r.openTable(r.History, paymentColumns); err != nil {
			return nil, nil, err
		}
	}
	t, err := r.openTable(r.Accounts, accountColumns)
	if err != nil {
		return nil, nil, err
	}
	if accounts, err = r.readAccounts(t); err == nil && len(accounts) == 0 {
		err = t.fault(errors.New("no account follows the header"))
	}
	payments.currencies = sync.OnceValue(func() map[ledger.ID]ledger.Currency {
		currencies := make(map[ledger.ID]ledger.Currency, len(accounts))
		for i := range accounts {
			currencies[accounts[i].id] = accounts[i].currency
		}
		return currencies
	})
	for i := range accounts {
		if accounts[i].party != 0 {
			payments.owners[accounts[i].id] = accounts[i].party
		}
	}
	return accounts, payments, err
}

// build takes the machine from nothing to the beginning of the new log.
func (r *run) build(ctx context.Context, accounts []account, payments *history) error {
	roster := vsr.Roster{Log: r.Log, Members: r.Membership.Members, Standbys: r.Membership.Standbys, Version: statemachine.ThisRelease().Versions().Newest}
	settings := r.Settings
	settings.RetainBytes, settings.RetainAge = 0, 0
	settings.CheckpointBytes = 1 << 40 // an import never restarts from a checkpoint
	if err := salvage.Execute(r.machine, []*vsr.Entry{r.seal(vsr.Entry{Kind: vsr.KindFounding, Roster: &roster}, settings.Encode())}); err != nil {
		return err
	}
	if err := r.executeFiles(ctx, accounts, payments); err != nil {
		return err
	}
	if err := r.reconcile(accounts); err != nil {
		return err
	}
	state := r.machine.State()
	settings = state.Settings.Successor(0)
	settings.CheckpointBytes = r.Settings.CheckpointBytes
	if err := salvage.Execute(r.machine, []*vsr.Entry{r.seal(vsr.Entry{Kind: vsr.KindSettings, Time: state.Applied.Time + 1}, settings.Encode())}); err != nil {
		return err
	}
	err := salvage.BeginLog(r.machine, r.Log, r.last.View, statemachine.Predecessor{}, salvage.PresentOf(roster, settings))
	return cmp.Or(err, r.machine.State().Corruption)
}

// reconcile compares the balances that the file of accounts states with those that the history has given.
func (r *run) reconcile(accounts []account) error {
	accounts = slices.DeleteFunc(accounts, func(a account) bool { return !a.statesBalance })
	slices.SortFunc(accounts, func(a, b account) int { return a.line - b.line })
	for some := range slices.Chunk(accounts, batchOps) {
		ids := make([]ledger.ID, len(some))
		for i := range some {
			ids[i] = some[i].id
		}
		found, _, err := r.machine.Accounts(ids)
		if err != nil {
			return err
		}
		for i, a := range some {
			if found[i].Balance != a.balance {
				return &LineError{r.Accounts.Name, a.line, fmt.Errorf(
					"the balance is %d, and the history gives %d: a balance that is brought forward needs a payment of its own, from an account with an unlimited overdraft", a.balance, found[i].Balance)}
			}
		}
	}
	return nil
}

// executeFiles is a pipeline: one goroutine reads the files, and this one executes.
func (r *run) executeFiles(ctx context.Context, accounts []account, payments *history) error {
	reading, stop := context.WithCancel(ctx)
	defer stop()
	batches := make(chan *batch, 4)
	var readErr, err error
	go func() {
		defer close(batches)
		readErr = (&merger{ctx: reading, out: batches, accounts: accounts}).run(payments, r.Now.UnixNano())
	}()
	for b := range batches {
		if err == nil {
			err = cmp.Or(ctx.Err(), r.execute(b))
		}
		if err != nil {
			stop()
		}
	}
	return cmp.Or(err, readErr)
}

func (r *run) execute(b *batch) error {
	var signature ledger.WriterRef
	start := 0
	entries := make([]*vsr.Entry, len(b.entries))
	for i, e := range b.entries {
		if i == 0 || e.party != b.entries[i-1].party {
			signature = r.machine.Sign(ledger.Importer(e.party), r.machine.Last())
		}
		ops := b.ops[start:e.end]
		short := r.machine.ShortenRequest(ledger.RequestOf(ops, ledger.ChecksumOf(ops)), signature)
		entries[i], start = r.seal(vsr.Entry{Kind: vsr.KindOperations, Time: e.time}, short.Ops), e.end
	}
	receipts, err := salvage.ExecuteForReceipts(r.machine, entries)
	if err != nil {
		return err
	}
	for i, receipt := range receipts {
		from, file := b.sources[i], r.History.Name
		if from.isAccount {
			file = r.Accounts.Name
		}
		switch {
		case receipt.Outcome != ledger.Applied || receipt.Duplicate:
			return &LineError{file, from.line, b.explain(i, receipt)}
		case !from.isAccount:
			r.result.Payments++
		}
	}
	state := r.machine.State()
	r.result.Position, r.result.Accounts = state.Position, state.Accounts
	r.Advanced(r.result)
	return state.Corruption
}

// seal makes an entry the next of the log. The log's age stays zero, so retention counts from when the cluster runs.
func (r *run) seal(e vsr.Entry, body []byte) *vsr.Entry {
	e.Index, e.View, e.Parent, e.Commit = r.last.Index+1, r.last.View, r.last.Hash, r.last.Index
	sealed := e.Seal(body)
	r.last = sealed.Point
	return sealed
}
