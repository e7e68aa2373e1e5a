package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"math/bits"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

type cutVerb struct {
	Make   makeCutVerb   `cmd:"" help:"Fix every account and open hold at one position. Only an admin's cut evicts one that is made with --as admin."`
	Show   showCutVerb   `cmd:"" help:"Print a cut's digest, and then its open holds and its accounts."`
	Verify verifyCutVerb `cmd:"" help:"Compute a cut's digest again from the log and the accounts, and add up the balances."`
}

type makeCutVerb struct{ idFlags }

func (v *makeCutVerb) Run(ctx context.Context) error {
	return v.write(client.Op{Kind: client.KindCut, ID: idOrNew(v.ID), After: v.after()}).run(ctx)
}

type cutHeader struct {
	Cut              client.ID     `json:"cut"`
	Position         uint64        `json:"position"`
	LogID            string        `json:"log_id"`
	Digest           client.Digest `json:"digest"`
	PreviousPosition uint64        `json:"previous_position,omitempty"`
	PreviousDigest   client.Digest `json:"previous_digest,omitzero"`
}

func headerOf(c *client.Client, id client.ID, h client.CutHeader) cutHeader {
	return cutHeader{id, h.Position, c.LogID(), h.Digest, h.PreviousPosition, h.PreviousDigest}
}

func (h cutHeader) String() string {
	text := fmt.Sprintf("cut %v at position %d of log %s has digest %v\n", h.Cut, h.Position, h.LogID, h.Digest)
	if h.PreviousPosition == 0 {
		return text + "it is the log's first cut, so its digest covers no records"
	}
	return text + fmt.Sprintf("it follows the cut at position %d, with digest %v", h.PreviousPosition, h.PreviousDigest)
}

type showCutVerb struct {
	Cut    client.ID `arg:"" help:"The cut's id."`
	Header bool      `help:"Print only the position and the digest."`
	format
	target
}

func (v *showCutVerb) Run(ctx context.Context) error {
	c, err := v.connect(pki.RoleRead)
	if err != nil {
		return err
	}
	defer c.Close()
	out, begun := bufio.NewWriterSize(os.Stdout, outputBufferBytes), false
	// The writer's first error stays with it, so Flush reports it.
	err = c.ReadCut(ctx, v.Cut, func(page client.CutPage) error {
		if !begun {
			_, begun = v.print(out, headerOf(c, v.Cut, page.CutHeader)), true
		}
		if v.Header {
			return errEnough
		}
		for i := range page.OpenHolds {
			_ = v.print(out, entryOf(&page.OpenHolds[i]))
		}
		for i := range page.Accounts {
			_ = v.print(out, balanceOf(&page.Accounts[i], page.Position))
		}
		return out.Flush()
	})
	if errors.Is(err, errEnough) {
		return out.Flush()
	}
	return cutError(err)
}

// cutError gives the exit code of a final answer to the errors that are one.
func cutError(err error) error {
	if errors.Is(err, client.ErrNoCut) || errors.Is(err, client.ErrCutExpired) {
		return exitError{errors.New(withoutRefusal(err)), exitDeclined}
	}
	return err
}

type verifyCutVerb struct {
	Cut    client.ID      `arg:"" help:"The cut's id."`
	Digest *client.Digest `placeholder:"HEX" help:"The digest that you were given when the cut was made. Without it, the cluster is only checked against itself."`
	From   string         `placeholder:"URL" help:"The archive from which to make the cut again if the replicas no longer keep it. By default the cluster is asked for its own."`
	format
	target
}

// A trialBalance sums a cut.
type trialBalance struct {
	cutHeader
	Records     uint64          `json:"records"` // since the previous cut
	OpenHolds   int64           `json:"open_holds"`
	Currencies  []currencyTotal `json:"currencies"`
	FromArchive bool            `json:"from_archive,omitempty"`

	totals map[client.Currency]*currencyTotal
}

// A currencyTotal sums the accounts of one currency. The sums may pass 64 bits.
type currencyTotal struct {
	Currency string    `json:"currency"`
	Accounts int64     `json:"accounts"`
	InCredit bigAmount `json:"in_credit"`
	InDebit  bigAmount `json:"in_debit"`
	Held     bigAmount `json:"held"`
}

// A bigAmount is an unsigned sum of 128 bits.
type bigAmount struct{ high, low uint64 }

func (a *bigAmount) add(n uint64) {
	var carry uint64
	a.low, carry = bits.Add64(a.low, n, 0)
	a.high += carry
}

func (a bigAmount) String() string {
	n := new(big.Int).SetUint64(a.high)
	return n.Add(n.Lsh(n, 64), new(big.Int).SetUint64(a.low)).String()
}

func (a bigAmount) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

func (t *currencyTotal) add(a *client.Account) {
	t.Accounts++
	t.InCredit.add(uint64(max(a.Balance, 0)))
	t.InDebit.add(-uint64(min(a.Balance, 0)))
	t.Held.add(uint64(a.Held))
}

func (t trialBalance) String() string {
	text := fmt.Sprintf("%v\nthe digest is right for %d records, %d open holds and these accounts:", t.cutHeader, t.Records, t.OpenHolds)
	for _, c := range t.Currencies {
		text += fmt.Sprintf("\n%s: %d accounts, %v in credit, %v in debit, %v held", c.Currency, c.Accounts, c.InCredit, c.InDebit, c.Held)
	}
	if t.FromArchive {
		text += "\nthe replicas no longer keep this cut, so it was made again from the archive"
	}
	return text
}

func (t *trialBalance) add(a *client.Account) {
	if t.totals == nil {
		t.totals = map[client.Currency]*currencyTotal{}
	}
	if t.totals[a.Currency] == nil {
		t.totals[a.Currency] = &currencyTotal{Currency: a.Currency.String()}
	}
	t.totals[a.Currency].add(a)
}

// errAuditFailed begins each error which says that a cut is wrong.
var errAuditFailed = errors.New("the audit has failed")

func (v *verifyCutVerb) Run(ctx context.Context) error {
	c, err := v.connect(pki.RoleRead)
	if err != nil {
		return err
	}
	defer c.Close()
	trial, err := v.fromReplicas(ctx, c)
	if errors.Is(err, client.ErrCutExpired) {
		trial, err = v.fromArchive(ctx, c, err)
	}
	if err == nil && v.Digest != nil && *v.Digest != trial.Digest {
		err = fmt.Errorf("%w: you gave %v, and the cluster's records and accounts give %v", client.ErrWrongDigest, v.Digest, trial.Digest)
	}
	if err != nil {
		return auditError(err)
	}
	if trial.PreviousPosition != 0 {
		trial.Records = trial.Position - trial.PreviousPosition - 1
	}
	trial.Currencies = []currencyTotal{}
	for _, total := range slices.SortedFunc(maps.Values(trial.totals), func(a, b *currencyTotal) int { return cmp.Compare(a.Currency, b.Currency) }) {
		if total.InCredit != total.InDebit {
			return exitError{fmt.Errorf("%w: the books do not balance in %s: %v in credit, and %v in debit", errAuditFailed, total.Currency, total.InCredit, total.InDebit), exitDeclined}
		}
		trial.Currencies = append(trial.Currencies, *total)
	}
	return v.print(os.Stdout, trial)
}

// auditError tells a cut that is wrong from one that could not be audited.
func auditError(err error) error {
	_, recordsExpired := errors.AsType[*client.ExpiredError](err)
	switch {
	case errors.Is(err, client.ErrWrongDigest) || archive.IsInconsistent(err):
		return exitError{fmt.Errorf("%w: %w", errAuditFailed, err), exitDeclined}
	case recordsExpired || errors.Is(err, client.ErrNoCut) || errors.Is(err, client.ErrCutExpired) || errors.Is(err, archive.ErrCutNotArchived) || archive.IsLost(err):
		return exitError{fmt.Errorf("nothing was audited: %s", withoutRefusal(err)), exitMissing}
	}
	return err
}

// withoutRefusal returns the text of a read's error without the words that are meant for a write.
func withoutRefusal(err error) string {
	return strings.ReplaceAll(err.Error(), client.ErrRefused.Error()+": ", "")
}

func (v *verifyCutVerb) fromReplicas(ctx context.Context, c *client.Client) (trial trialBalance, _ error) {
	header, err := c.VerifyCut(ctx, v.Cut, func(page client.CutPage) error {
		trial.OpenHolds += int64(len(page.OpenHolds))
		for i := range page.Accounts {
			trial.add(&page.Accounts[i])
		}
		return nil
	})
	trial.cutHeader = headerOf(c, v.Cut, header)
	return trial, err
}

// fromArchive makes a cut again that the replicas no longer keep, as the error gone says.
func (v *verifyCutVerb) fromArchive(ctx context.Context, c *client.Client, gone error) (trial trialBalance, _ error) {
	record, _, err := c.Lookup(ctx, v.Cut)
	switch {
	case record == nil && err == nil, record != nil && !record.Expired() && record.Op.Kind != client.KindCut:
		return trial, fmt.Errorf("%w: %v", client.ErrNoCut, v.Cut)
	case record == nil:
		return trial, err
	case record.Position == 0:
		return trial, gone
	}
	source := clusterArchive{From: v.From, Log: c.LogID(), target: v.target}
	found, err := source.open(ctx)
	if err != nil {
		return trial, fmt.Errorf("%w; and it cannot be made again from an archive: %w", gone, err)
	}
	var reached atomic.Uint64
	defer reportProgress(func() string {
		return fmt.Sprintf("Making the cut again from the archive: at position %d of %d.", reached.Load(), record.Position)
	})()
	err = withScratch(func(scratch *blob.Store) error {
		h, err := found.RebuildCut(ctx, scratch, ledger.ID(v.Cut), ledger.Position(record.Position), trial.sumAll, func(p ledger.Position) { reached.Store(uint64(p)) })
		trial.cutHeader = headerOf(c, v.Cut, client.CutHeader{
			Position: uint64(h.Position), Digest: h.Digest, PreviousPosition: uint64(h.PreviousPosition), PreviousDigest: h.PreviousDigest,
		})
		return err
	})
	return trial, err
}

// sumAll starts again, with accounts that the archive has given.
func (t *trialBalance) sumAll(accounts *ledger.Accounts) {
	*t = trialBalance{OpenHolds: int64(accounts.OpenHolds()), FromArchive: true}
	directory := accounts.Directory()
	for o := range ledger.Ordinal(directory.Len()) {
		a := accounts.Get(directory.ID(o + 1))
		t.add(&client.Account{Currency: client.Currency(a.Currency), Balance: a.Balance, Held: a.Held})
	}
}
