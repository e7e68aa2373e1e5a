package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"math/bits"
	"os"
	"slices"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/pki"
)

type cutVerb struct {
	Make   makeCutVerb   `cmd:"" help:"Fix every account and open hold at one position."`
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
	if errors.Is(err, client.ErrNoCut) || errors.Is(err, client.ErrCutExpired) || errors.Is(err, client.ErrWrongDigest) {
		return exitError{err, exitDeclined}
	}
	return err
}

type verifyCutVerb struct {
	Cut    client.ID      `arg:"" help:"The cut's id."`
	Digest *client.Digest `placeholder:"HEX" help:"The digest that you were given when the cut was made. Without it, the cluster is only checked against itself."`
	format
	target
}

// A trialBalance sums a cut.
type trialBalance struct {
	cutHeader
	Records    uint64          `json:"records"` // since the previous cut
	OpenHolds  int64           `json:"open_holds"`
	Currencies []currencyTotal `json:"currencies"`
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
	return text
}

func (v *verifyCutVerb) Run(ctx context.Context) error {
	c, err := v.connect(pki.RoleRead)
	if err != nil {
		return err
	}
	defer c.Close()
	trial, totals := trialBalance{Currencies: []currencyTotal{}}, map[string]*currencyTotal{}
	header, err := c.VerifyCut(ctx, v.Cut, func(page client.CutPage) error {
		trial.OpenHolds += int64(len(page.OpenHolds))
		for i := range page.Accounts {
			a := &page.Accounts[i]
			total := totals[string(a.Currency[:])]
			if total == nil {
				total = &currencyTotal{Currency: a.Currency.String()}
				totals[total.Currency] = total
			}
			total.add(a)
		}
		return nil
	})
	if err == nil && v.Digest != nil && *v.Digest != header.Digest {
		err = fmt.Errorf("%w: you gave %v, and the cluster's records and accounts give %v", client.ErrWrongDigest, v.Digest, header.Digest)
	}
	if err != nil {
		return cutError(err)
	}
	trial.cutHeader = headerOf(c, v.Cut, header)
	if header.PreviousPosition != 0 {
		trial.Records = header.Position - header.PreviousPosition - 1
	}
	for _, currency := range slices.Sorted(maps.Keys(totals)) {
		total := totals[currency]
		if total.InCredit != total.InDebit {
			return exitError{fmt.Errorf("the books do not balance in %s: %v in credit, and %v in debit", currency, total.InCredit, total.InDebit), exitDeclined}
		}
		trial.Currencies = append(trial.Currencies, *total)
	}
	return v.print(os.Stdout, trial)
}
