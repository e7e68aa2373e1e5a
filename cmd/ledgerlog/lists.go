package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// listFlags are those of a command that prints a list a page at a time.
type listFlags struct {
	format
	target
}

// A pageReader prints one page, and returns its number of items and the next page's token.
type pageReader func(c *client.Client, paging client.Paging, out *bufio.Writer) (items int, next []byte, _ error)

// list prints pages until it has limit items, or with a limit of zero until the list ends.
func (f *listFlags) list(limit uint32, read pageReader) error {
	c, err := f.connect(pki.RoleRead)
	if err != nil {
		return err
	}
	defer c.Close()
	out := bufio.NewWriterSize(os.Stdout, outputBufferBytes)
	for paging := (client.Paging{Limit: cmp.Or(int(limit), math.MaxInt)}); ; {
		items, next, err := read(c, paging, out)
		paging = client.Paging{Limit: paging.Limit - items, Page: next}
		if err := cmp.Or(err, out.Flush()); err != nil || len(next) == 0 || paging.Limit == 0 {
			return pastError(err)
		}
	}
}

type activityVerb struct {
	Account client.ID `arg:""`
	Through pointFlag `aliases:"to" placeholder:"POSITION|TIME" help:"The newest position, date or time to show. By default, the end of the log."`
	Limit   uint32    `short:"n" default:"20" placeholder:"N" help:"How many lines to show; 0 for all. The default is 20."`
	listFlags
}

func (v *activityVerb) Run(ctx context.Context) error {
	return v.list(v.Limit, func(c *client.Client, paging client.Paging, out *bufio.Writer) (int, []byte, error) {
		page, err := c.Activity(ctx, client.ActivityQuery{Account: v.Account, Through: v.Through.last, Paging: paging})
		if expired, ok := errors.AsType[*client.ExpiredError](err); ok && len(paging.Page) > 0 {
			fmt.Fprintf(os.Stderr, "ledgerlog: any lines before position %d have expired, and are not in the archive\n", expired.Oldest)
			return 0, nil, nil
		}
		for i := range page.Lines {
			_ = v.print(out, lineOf(&page.Lines[i], v.Account, page.Currency.String())) // the writer's first error stays with it, so Flush reports it
		}
		return len(page.Lines), page.NextPage, err
	})
}

type listAccountsVerb struct {
	Party *client.Party `placeholder:"N" help:"List only this party's accounts, or with 0 those of no party."`
	Limit uint32        `short:"n" placeholder:"N" help:"Stop after this many accounts."`
	listFlags
}

func (v *listAccountsVerb) Run(ctx context.Context) error {
	return v.list(v.Limit, func(c *client.Client, paging client.Paging, out *bufio.Writer) (int, []byte, error) {
		page, err := c.ListAccounts(ctx, *cmp.Or(v.Party, new(client.Party)), paging)
		if v.Party != nil { // for the server, party 0 means every account
			page.Accounts = slices.DeleteFunc(page.Accounts, func(a client.Account) bool { return a.Party != *v.Party })
		}
		for i := range page.Accounts {
			_ = v.print(out, balanceOf(&page.Accounts[i], page.Position)) // as above
		}
		return len(page.Accounts), page.NextPage, err
	})
}

type listHoldsVerb struct {
	Account client.ID `arg:""`
	Limit   uint32    `short:"n" placeholder:"N" help:"Stop after this many holds."`
	listFlags
}

func (v *listHoldsVerb) Run(ctx context.Context) error {
	return v.list(v.Limit, func(c *client.Client, paging client.Paging, out *bufio.Writer) (int, []byte, error) {
		page, err := c.ListHolds(ctx, v.Account, paging)
		for i := range page.Holds {
			_ = v.print(out, entryOf(&page.Holds[i])) // as above
		}
		return len(page.Holds), page.NextPage, err
	})
}
