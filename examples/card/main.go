// This example follows a payment card through a hotel stay with the Go client: an authorisation that is increased,
// extended and captured in parts, a top-up on a condition, a sweep, and the screens of the holder's app.
// docs/payments.md explains each step. Start `ledgerlog dev`, and then:
//
//	go run ./examples/card
package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
)

func main() {
	addresses := cmp.Or(os.Getenv("LEDGERLOG_ADDRESS"), "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402")
	c, err := newCard(strings.Split(addresses, ","), cmp.Or(os.Getenv("LEDGERLOG_CERTS"), ".ledgerlog-dev/certs"))
	if err == nil {
		err = c.live(context.Background(), os.Stdout)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// A card is one holder's account at an issuer. A real issuer derives each operation's id from the card network's
// message, so that a repeated message takes effect once.
type card struct {
	issuer     *client.Client // has the write role
	operations *client.Client // has the admin role, which a freeze needs

	bank, holder, savings, hotel, cafe client.ID // accounts
	stay                               client.ID // the hotel's authorisation
}

func newCard(addresses []string, certs string) (c *card, err error) {
	connect := func(name string) (*client.Client, error) {
		credentials, err := client.LoadTLS(certs, name)
		if err != nil {
			return nil, err
		}
		return client.New(client.Options{Addresses: addresses, TLS: credentials})
	}
	c = &card{bank: client.NewID(), holder: client.NewID(), savings: client.NewID(), hotel: client.NewID(), cafe: client.NewID(), stay: client.NewID()}
	c.issuer, err = connect("write")
	if err == nil {
		c.operations, err = connect("admin")
	}
	return c, err
}

// live takes the card's steps in order. It prints each operation's outcome, and the holder's money afterwards.
func (c *card) live(ctx context.Context, out io.Writer) error {
	for account, overdraft := range map[client.ID]int64{c.bank: client.Unlimited, c.holder: 0, c.savings: 0, c.hotel: 0, c.cafe: 0} {
		if _, err := c.issuer.OpenAccount(ctx, account, "EUR", overdraft); err != nil {
			return err
		}
	}
	for _, step := range c.steps(time.Now()) {
		sender := c.issuer
		if step.op.Kind == client.KindAmend {
			sender = c.operations
		}
		receipts, err := sender.Submit(ctx, []client.Op{step.op})
		if err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
		holder, _, err := c.issuer.Balance(ctx, c.holder)
		if err != nil {
			return err
		}
		fmt.Fprintf(out, "%s: %v, leaving %d with %d held\n", step.name, receipts[0].Outcome, holder.Balance, holder.Held)
	}
	return cmp.Or(c.showPending(ctx, out), c.showLatest(ctx, out))
}

type step struct {
	name string
	op   client.Op
}

func (c *card) steps(now time.Time) []step {
	const day = 24 * time.Hour
	authorise := func(id, merchant client.ID, amount int64, reference string) client.Op {
		legs := []client.Leg{{Debit: c.holder, Credit: merchant, Amount: amount}}
		return client.Transaction{ID: id, Legs: legs, Reference: reference, Hold: &client.Hold{Expires: now.Add(2 * day)}}.Op()
	}
	adjust := func(a client.Adjust) client.Op {
		a.ID, a.Hold = client.NewID(), c.stay
		return a.Op()
	}
	freeze := func(frozen bool) client.Op {
		return client.Amend{ID: client.NewID(), Account: c.holder, DebitsBlocked: &frozen}.Op()
	}
	topUp := func() client.Op { // only while less than 100.00 can be spent
		return client.Guarded{
			Transaction: client.Transaction{ID: client.NewID(), Legs: []client.Leg{{Debit: c.bank, Credit: c.holder, Amount: 50_000}}, Reference: "top-up"},
			Conditions:  []client.Condition{{Account: c.holder, Value: client.ValueUnheld, AtMost: new(int64(9_999))}},
		}.Op()
	}
	firstNight, coffee := adjust(client.Adjust{Changes: []client.Change{{Capture: 15_000}}}), client.NewID()
	return []step{
		{"top up", topUp()},
		{"top up again", topUp()},
		{"check in", authorise(c.stay, c.hotel, 30_000, "folio 417")},
		{"capture the first night", firstNight},
		{"the hotel repeats that message", firstNight},
		{"ask for a suite", adjust(client.Adjust{Changes: []client.Change{{Reserve: 90_000}}})},
		{"stay a third night", adjust(client.Adjust{Changes: []client.Change{{Reserve: 15_000}}, Expires: now.Add(3 * day)})},
		{"freeze the card", freeze(true)},
		{"order dinner", adjust(client.Adjust{Changes: []client.Change{{Reserve: 4_000}}})},
		{"overcharge", adjust(client.Adjust{Changes: []client.Change{{Capture: 30_001}}})},
		{"check out early", adjust(client.Adjust{Changes: []client.Change{{Capture: 22_000}}, Finish: true})},
		{"charge once more", adjust(client.Adjust{Changes: []client.Change{{Capture: 1}}})},
		{"thaw the card", freeze(false)},
		{"buy a coffee", authorise(coffee, c.cafe, 400, "coffee")},
		{"add a tip", client.Adjust{ID: client.NewID(), Hold: coffee, Changes: []client.Change{{Reserve: 50}}}.Op()},
		{"save all but 20.00", client.Guarded{
			Transaction: client.Transaction{ID: client.NewID(), Reference: "savings"}, Sweep: &client.Sweep{Debit: c.holder, Credit: c.savings, Keep: 2_000},
		}.Op()},
	}
}

func (c *card) showPending(ctx context.Context, out io.Writer) error {
	page, err := c.issuer.ListHolds(ctx, c.holder, client.Paging{})
	for _, hold := range page.Holds {
		fmt.Fprintf(out, "pending: %d for %s\n", hold.Remaining().Legs[0].Amount, hold.Op.Reference)
	}
	return err
}

// showLatest prints the payments among the latest twenty lines.
func (c *card) showLatest(ctx context.Context, out io.Writer) error {
	page, err := c.issuer.Activity(ctx, client.ActivityQuery{Account: c.holder, Paging: client.Paging{Limit: 20}})
	for _, line := range page.Lines {
		if line.Change.Balance != 0 {
			fmt.Fprintf(out, "latest: %+d for %s, leaving %d\n", line.Change.Balance, cmp.Or(line.Op.Reference, line.HoldReference), line.After.Balance)
		}
	}
	return err
}
