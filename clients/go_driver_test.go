package clients

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// window is how many transfers of a flood may await their receipts.
const window = 5000

// A goDriver gives the Go client's results the names that the other clients have for them.
type goDriver struct {
	cluster   *testcluster.Cluster
	addresses []string
	ledger    *client.Client
	timeout   time.Duration
}

type result struct {
	receipts []client.Receipt
	err      error
}

func (d *goDriver) run(command string) string {
	switch words := strings.Fields(command); words[0] {
	case "connect":
		d.connect(words[1], time.Duration(d.number(words[2]))*time.Second, strings.Join(words[3:], ""))
		return "ok"
	case "balance":
		account, _, err := d.ledger.Balance(d.cluster.Context(), d.id(words[1]))
		if account == nil {
			return nameOf(err, "none")
		}
		return fmt.Sprint(account.Balance)
	case "lookup":
		record, _, err := d.ledger.Lookup(d.cluster.Context(), d.id(words[1]))
		if record == nil {
			return nameOf(err, "none")
		}
		return outcomeName(record.Outcome)
	case "remaining":
		hold, _, err := d.ledger.GetHold(d.cluster.Context(), d.id(words[1]))
		d.cluster.Must(err)
		return fmt.Sprint(hold.Record.Remaining().Legs[0].Amount)
	case "latest":
		page, err := d.ledger.Activity(d.cluster.Context(), client.ActivityQuery{Account: d.id(words[1])})
		d.cluster.Must(err)
		return fmt.Sprint(page.Lines[0].Change.Balance)
	case "flood":
		return d.flood(int(d.number(words[1])), d.id(words[2]), d.id(words[3]))
	}
	var pending []chan result
	for each := range strings.SplitSeq(command, ";") {
		pending = append(pending, d.submit(d.operation(strings.Fields(each))))
	}
	var answers []string
	for _, each := range pending {
		answers = append(answers, describe(<-each))
	}
	return strings.Join(answers, "; ")
}

func (d *goDriver) connect(certificate string, timeout time.Duration, log string) {
	if d.ledger != nil {
		d.ledger.Close()
	}
	credentials, err := client.LoadTLS(d.cluster.Config.Certs, certificate)
	d.cluster.Must(err)
	made, err := client.New(client.Options{Addresses: d.addresses, FixedAddresses: true, InOrder: true, TLS: credentials, Timeout: timeout, LogID: log})
	d.cluster.Must(err)
	d.cluster.Cleanup(func() { made.Close() })
	d.ledger, d.timeout = made, timeout
}

func (d *goDriver) operation(words []string) client.Op {
	switch id := d.id(words[1]); words[0] {
	case "open":
		return client.Op{Kind: client.KindOpenAccount, ID: id, Currency: client.Currency([]byte(words[2])), Overdraft: d.number(words[3])}
	case "hold":
		legs := []client.Leg{{Debit: d.id(words[2]), Credit: d.id(words[3]), Amount: d.number(words[4])}}
		return client.Transaction{ID: id, Legs: legs, Hold: &client.Hold{Expires: time.Unix(1<<32, 0)}}.Op()
	case "capture":
		return client.Adjust{ID: id, Hold: d.id(words[2]), Changes: []client.Change{{Capture: d.number(words[3])}}}.Op()
	case "freeze":
		return client.Amend{ID: id, Account: d.id(words[2]), DebitsBlocked: new(true)}.Op()
	default:
		transfer := client.Transfer{ID: id, Debit: d.id(words[2]), Credit: d.id(words[3]), Amount: d.number(words[4])}
		if len(words) > 5 {
			transfer.After = new(uint64(d.number(words[5])))
		}
		return transfer.Op()
	}
}

func (d *goDriver) submit(op client.Op) chan result {
	done := make(chan result, 1)
	d.ledger.SubmitAsync(time.Now().Add(d.timeout), []client.Op{op}, func(receipts []client.Receipt, err error) {
		done <- result{append([]client.Receipt(nil), receipts...), err}
	})
	return done
}

func (d *goDriver) flood(count int, debit, credit client.ID) string {
	pending, positions := make([]chan result, count), map[uint64]bool{}
	for i := range count + window {
		if i < count {
			pending[i] = d.submit(client.Transfer{ID: client.NewID(), Debit: debit, Credit: credit, Amount: 1}.Op())
		}
		if i >= window {
			r := <-pending[i-window]
			if answer := describe(r); answer != "applied" {
				return fmt.Sprint(answer, ": ", r.err)
			}
			positions[r.receipts[0].Position] = true
		}
	}
	return fmt.Sprint(len(positions), " applied")
}

func (d *goDriver) id(text string) client.ID {
	id, err := client.ParseID(text)
	d.cluster.Must(err)
	return id
}

func (d *goDriver) number(text string) int64 {
	n, err := strconv.ParseInt(text, 10, 64)
	d.cluster.Must(err)
	return n
}

func describe(r result) string {
	switch {
	case r.err != nil:
		return nameOf(r.err, "")
	case r.receipts[0].Outcome == client.Applied:
		return "applied"
	case r.receipts[0].Outcome == client.IDConflict:
		return "IdConflict"
	}
	return "Declined " + outcomeName(r.receipts[0].Outcome)
}

func outcomeName(o client.Outcome) string {
	return strings.TrimPrefix(pb.Outcome(o).String(), "OUTCOME_")
}

func nameOf(err error, ifNil string) string {
	switch {
	case err == nil:
		return ifNil
	case errors.Is(err, client.ErrUnknown):
		return "OutcomeUnknown"
	case errors.Is(err, client.ErrInvalid):
		return "Invalid"
	case errors.Is(err, client.ErrDenied):
		return "Denied"
	case errors.Is(err, client.ErrWrongLog):
		return "WrongLog"
	case errors.Is(err, client.ErrOverloaded):
		return "Overloaded"
	}
	return "Unavailable"
}
