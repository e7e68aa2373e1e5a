package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// This file has the reads that return one page for each call, as a screen needs them.

// Paging chooses one page of a list. Any page may be short, or even empty, without being the last.
type Paging struct {
	Limit int    // the most items in the page; 0 for the default
	Page  []byte // the NextPage of the page before, from any client of this log; empty for the first page
}

func (p Paging) limit() uint32 { return uint32(min(max(p.Limit, 0), math.MaxInt32)) }

// An ActivityQuery says which lines [Client.Activity] reads. By default a page has 100.
type ActivityQuery struct {
	Account ID
	Through Point // included; by default, the end of the log
	Paging
}

// An ActivityPage is a part of an account's activity.
type ActivityPage struct {
	Lines    []StatementLine // newest first
	NextPage []byte          // empty once the pages have reached the account's opening
	Currency Currency
	// The pages so far have covered the positions From through Through.
	From, Through uint64
	Closing       Money // after Through
}

// Activity reads one page of an account's statement, newest line first. A first page without Through has every write that was
// acknowledged before the call began. The errors are those of [Client.Statement]. So the page after the oldest
// history that is left fails with an [*ExpiredError].
func (c *Client) Activity(ctx context.Context, query ActivityQuery) (ActivityPage, error) {
	request := &pb.ActivityRequest{Account: query.Account.String(), End: query.Through.point, Limit: query.limit(), Page: query.Page}
	p, err := c.readOnePage(ctx, pb.Verb_VERB_ACTIVITY, request)
	if err != nil {
		return ActivityPage{}, orNoAccount(err, query.Account)
	}
	s := p.statement
	currency, err := ParseCurrency(s.GetCurrency())
	return ActivityPage{p.lines.unpack(), s.GetNextPage(), currency, s.GetFrom(), s.GetThrough(), Money{s.GetClosingBalance(), s.GetClosingHeld()}}, err
}

// An AccountsPage is a part of the list of accounts.
type AccountsPage struct {
	Accounts []Account
	Position uint64 // at which they were read
	NextPage []byte // empty in the last page
}

// ListAccounts reads one page of accounts, in the order of their opening. By default a page has 1,000. Unless party is zero, it lists only
// that party's accounts, and a party always gets only its own. Each page is read as [Client.Balances] is. For all accounts at one position, make a cut.
func (c *Client) ListAccounts(ctx context.Context, party Party, paging Paging) (AccountsPage, error) {
	p, err := c.readOnePage(ctx, pb.Verb_VERB_LIST_ACCOUNTS, &pb.ListAccountsRequest{Party: uint32(party), Limit: paging.limit(), Page: paging.Page})
	if err != nil {
		return AccountsPage{}, err
	}
	return AccountsPage{p.accounts, p.list.GetPosition(), p.list.GetNextPage()}, nil
}

// A HoldsPage is a part of an account's open holds.
type HoldsPage struct {
	Holds    []Record // newest first; see [Record.Remaining]
	Position uint64   // by which they were read
	NextPage []byte   // empty in the last page
}

// ListHolds reads one page of the open holds that an account pays or is paid by. By default a page has 100. A hold that was
// acknowledged before the first call, and stays open, is on exactly one page. The error may match [ErrNoAccount].
func (c *Client) ListHolds(ctx context.Context, account ID, paging Paging) (HoldsPage, error) {
	p, err := c.readOnePage(ctx, pb.Verb_VERB_LIST_HOLDS, &pb.ListHoldsRequest{Account: account.String(), Limit: paging.limit(), Page: paging.Page})
	if err != nil {
		return HoldsPage{}, orNoAccount(err, account)
	}
	return HoldsPage{p.records, p.list.GetPosition(), p.list.GetNextPage()}, nil
}

func orNoAccount(err error, account ID) error {
	if errors.Is(err, causes[pb.Reason_REASON_NOT_FOUND]) {
		return callError(false, fmt.Errorf("%v: %w", account, ErrNoAccount))
	}
	return err
}

func (p *page) decodeList(verb pb.Verb, list *streamcodec.Unpacker) {
	p.list = new(pb.ListPage)
	list.Message(p.list)
	for account := (ledger.Account{}); verb == pb.Verb_VERB_LIST_ACCOUNTS && list.More() && list.Account(&account); {
		p.accounts = append(p.accounts, publicAccount(&account))
	}
	for hold := (ledger.Record{}); list.More() && list.Record(&hold); {
		p.add(&hold)
	}
}

func (c *Client) readOnePage(ctx context.Context, verb pb.Verb, message proto.Message) (*page, error) {
	request, err := proto.Marshal(message)
	if err != nil {
		return nil, invalid(err)
	}
	return c.fetchOnePage(ctx, variant{verb: verb}, request)
}

// fetchOnePage makes a call on a second connection, which it keeps for later calls. So pages delay no payment, and need no handshake.
func (c *Client) fetchOnePage(ctx context.Context, v variant, request []byte) (*page, error) {
	reader, err := c.sharedReader(ctx)
	if err != nil {
		return nil, callError(false, err)
	}
	reader.shareSeen(c)
	defer reader.shareSeen(c)
	p, _, err := first(await(ctx, reader, func(deadline time.Time, done func([]*page, uint64, error)) callRef {
		waiter := pageFunc(func(p page, err error) { done([]*page{&p}, 0, err) })
		return reader.batcher.enqueue(pb.Verb_VERB_READ_LOG, reader.deadlineOrDefault(deadline), callTraits{variant: v}, 1, len(request), waiter,
			func(b []byte) []byte { return append(b, request...) })
	}))
	return p, err
}

func (c *Client) sharedReader(ctx context.Context) (*Client, error) {
	if reader := c.pageReader.Load(); reader != nil {
		return reader, nil
	}
	if err := c.Connect(ctx); err != nil {
		return nil, err
	}
	reader, err := c.newReader(ctx)
	if err != nil {
		return nil, err
	}
	if c.pageReader.CompareAndSwap(nil, reader) {
		context.AfterFunc(c.ctx, func() { reader.Close() })
	} else {
		reader.Close()
	}
	return c.pageReader.Load(), nil
}
