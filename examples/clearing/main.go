// This example runs a clearing house's day with the Go client: 50 banks, two currencies, and every
// kind of operation. docs/payments.md explains each step. Start `ledgerlog dev`, and then:
//
//	for n in $(seq 0 13); do ledgerlog certs client bank-$n --role party-$((n + 1)) --config .ledgerlog-dev/cluster.toml; done
//	go run ./examples/clearing [DAY]
//
// DAY names the business day, and is today's date by default. A second run of the same day pays
// only what the first did not reach.
package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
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
	d, err := newDay(strings.Split(addresses, ","), cmp.Or(os.Getenv("LEDGERLOG_CERTS"), ".ledgerlog-dev/certs"))
	if err == nil {
		if len(os.Args) > 1 {
			d.name = os.Args[1]
		}
		log.Printf("the business day is %s: after a crash, run again with that argument", d.name)
		err = d.run(context.Background(), os.Stdout)
	}
	if err != nil {
		log.Fatal(err)
	}
}

const (
	banks       = 50
	directBanks = 14        // the first banks connect with their own certificates, and the house pays for the others
	funding     = 1_000_000 // of each bank in each currency, in cents
)

var currencies = []string{"EUR", "USD"}

// A day is one business day of the clearing house. Every id and body comes from the day's name or from
// a receipt, and never from the clock or a present balance, so each run sends the same operations.
type day struct {
	payments   *client.Client              // has the write role, and so may debit any account
	operations *client.Client              // has the admin role, which amendments and assignments need
	bank       [directBanks]*client.Client // each is a party, which debits and reads only its own accounts
	name       string                      // makes the day's ids differ from those of other days

	began            time.Time // the time on the opening cut's receipt
	opening, closing uint64    // the positions of the day's two cuts
}

func newDay(addresses []string, certs string) (d *day, err error) {
	connect := func(name string) (*client.Client, error) {
		credentials, err := client.LoadTLS(certs, name)
		if err != nil {
			return nil, err
		}
		return client.New(client.Options{Addresses: addresses, TLS: credentials})
	}
	d = &day{name: time.Now().UTC().Format(time.DateOnly)}
	if d.payments, err = connect("write"); err != nil {
		return nil, err
	}
	for n := range d.bank {
		if d.bank[n], err = connect(fmt.Sprint("bank-", n)); err != nil {
			return nil, err
		}
	}
	d.operations, err = connect("admin")
	return d, err
}

// run takes the day's steps in order, and prints a line for each.
func (d *day) run(ctx context.Context, out io.Writer) error {
	defer d.payments.Close()
	defer d.operations.Close()
	for _, bank := range d.bank {
		defer bank.Close()
	}
	for _, step := range []struct {
		name string
		run  func(context.Context) (string, error)
	}{
		{"onboard", d.onboard},
		{"trespass", d.trespass},
		{"reserve", d.reserve},
		{"race", d.race},
		{"fee", d.payWithFee},
		{"exchange", d.exchange},
		{"settle", d.settle},
		{"return", d.returnPayment},
		{"cap", d.changeCap},
		{"freeze", d.freeze},
		{"close", d.closeAccount},
		{"bulk file", d.loadBulkFile},
		{"find", d.find},
		{"cut-off", d.cutOff},
		{"statement", d.statement},
		{"feed", d.feed},
		{"audit", d.audit},
	} {
		result, err := step.run(ctx)
		if err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
		fmt.Fprintf(out, "%s: %s\n", step.name, result)
	}
	return nil
}

// id derives an id from a business key. A program that crashes and runs again derives the same ids, and so pays nothing twice.
func (d *day) id(key ...any) client.ID {
	sum := sha256.Sum256(fmt.Appendln(nil, d.name, key))
	sum[6], sum[8] = 0x80|sum[6]&0x0f, 0x80|sum[8]&0x3f // a UUID of version 8
	return client.ID(sum[:16])
}

// partyOf returns a bank's number as a party. Zero stands for no party.
func partyOf(bank int) client.Party { return client.Party(bank + 1) }

// euros and dollars return the accounts of a bank, or of one of the house's own books.
func (d *day) euros(owner any) client.ID   { return d.id("EUR", owner) }
func (d *day) dollars(owner any) client.ID { return d.id("USD", owner) }

// commit submits operations, and checks that each has the wanted outcome. It returns the last receipt.
func commit(ctx context.Context, c *client.Client, want client.Outcome, ops ...client.Op) (client.Receipt, error) {
	receipts, err := submit(ctx, c, ops...)
	if err != nil {
		return client.Receipt{}, err
	}
	for i, receipt := range receipts {
		if receipt.Outcome != want {
			return receipt, fmt.Errorf("the %v with id %v has the outcome %v, not %v", ops[i].Kind, ops[i].ID, receipt.Outcome, want)
		}
	}
	return receipts[len(receipts)-1], nil
}

// submit backs off while the cluster is overloaded. The client deals with any other passing fault by itself.
func submit(ctx context.Context, c *client.Client, ops ...client.Op) ([]client.Receipt, error) {
	for {
		receipts, err := c.Submit(ctx, ops)
		if !errors.Is(err, client.ErrOverloaded) {
			return receipts, err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// An attempt is an operation, the client that sends it, and the outcome that it must have.
type attempt struct {
	sender *client.Client
	op     client.Op
	want   client.Outcome
}

// inOrder commits each attempt after the one before.
func inOrder(ctx context.Context, attempts ...attempt) error {
	for _, a := range attempts {
		if _, err := commit(ctx, a.sender, a.want, a.op); err != nil {
			return err
		}
	}
	return nil
}
