package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
)

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

const wholeDay = `onboard: 50 banks are funded in [EUR USD]
trespass: a bank cannot debit another's account, and sees it as <nil>
reserve: one hold is posted, one is voided, one has expired and refuses a late post, and one stays open
race: each of 200 holds has ended once
fee: a payer who lacks the fee pays nothing
exchange: no dollars are paid for euros that are declined
settle: 49 legs have settled, without the banks [13]
return: 700 of 1000 went back, and the second copy is a duplicate: true
cap: a bank beyond its new cap can be paid, and cannot pay
freeze: the defaulter can be paid, and cannot pay
close: the defaulter's last 1000500 is swept, and its account takes no more
bulk file: 1000000 lines are paid
find: E2E-0002 has 2 legs, and was written by the certificate "bank-4"
cut-off: the books are fixed
statement: bank 4 opened with 1000000, changed by -420 in 5 records, and closed with 999580
feed: after 3 crashes, the copy agrees with the closing cut
audit: the digest is right, euros sum to 0, dollars sum to 0, and bank 0 has 250000 held overnight
`

func startWithBanks(t *testing.T, replicas int) *testcluster.Cluster {
	c := testcluster.Start(t, replicas, 0, nil)
	for n := range directBanks {
		c.Must(pki.IssueClient(c.Config.Certs, fmt.Sprint("bank-", n), pki.PartyRole(uint16(partyOf(n)))))
	}
	return c
}

// The primary loses its disk twice while the day goes on: as the races begin, and as the reports begin.
func TestTheDayOnFiveReplicasWhileOneIsWiped(t *testing.T) {
	c := startWithBanks(t, 5)
	d, err := newDay(c.Config.ClientAddresses(), c.Config.Certs)
	c.Must(err)
	printed, out := io.Pipe()
	go func() { out.CloseWithError(d.run(t.Context(), out)) }()

	got, wiped, lines := "", 0, bufio.NewScanner(printed)
	for lines.Scan() {
		got += lines.Text() + "\n"
		switch step, _, _ := strings.Cut(lines.Text(), ":"); step {
		case "onboard", "bulk file":
			wiped = c.AwaitReady()
		case "reserve", "cut-off":
			c.Kill(wiped)
			c.Must(os.RemoveAll(c.Path(wiped, "")))
			c.StartReplica(wiped)
		}
	}
	if got != wholeDay || lines.Err() != nil {
		t.Fatalf("the day ended with the error %v, and printed:\n%s\nwant:\n%s", lines.Err(), got, wholeDay)
	}

	c.AwaitReady()
	rebuilt := c.Client(client.Options{Addresses: c.Config.ClientAddresses()[wiped:][:1], FixedAddresses: true})
	opening, err := rebuilt.VerifyCut(t.Context(), d.id("opening"), nil)
	if err != nil {
		t.Errorf("the rebuilt replica's opening cut: %v", err)
	}
	if closing, err := rebuilt.VerifyCut(t.Context(), d.id("closing"), nil); err != nil || closing.PreviousDigest != opening.Digest {
		t.Errorf("the rebuilt replica's closing cut is %+v, with the error %v, after %+v", closing, err, opening)
	}
	if hold, _, err := rebuilt.GetHoldOf(t.Context(), partyOf(0), d.id("overnight")); err != nil || hold == nil || hold.State() != client.StateOpen {
		t.Errorf("the rebuilt replica has the overnight hold as %+v, with the error %v", hold, err)
	}
}

// The program stops after each of these steps, and then starts again from the beginning.
func TestADayThatRunsAgainPaysNothingTwice(t *testing.T) {
	c := startWithBanks(t, 3)
	var ends []uint64
	for _, last := range []string{"fee", "close", "close"} {
		d, err := newDay(c.Config.ClientAddresses(), c.Config.Certs)
		c.Must(err)
		ctx, crash := context.WithCancel(t.Context())
		out := &crashingOutput{after: last, crash: crash}
		if err := d.run(ctx, out); !errors.Is(err, context.Canceled) || !strings.HasPrefix(wholeDay, out.text) {
			t.Fatalf("the run up to %q ended with %v, and printed:\n%s", last, err, out.text)
		}
		_, end, err := c.Client(client.Options{}).Balance(t.Context(), d.euros(4))
		c.Must(err)
		ends = append(ends, end)
	}
	if ends[1] != ends[2] {
		t.Errorf("the same steps took the log from position %d to %d", ends[1], ends[2])
	}
}

type crashingOutput struct {
	text, after string
	crash       func()
}

func (o *crashingOutput) Write(line []byte) (int, error) {
	o.text += string(line)
	if strings.HasPrefix(string(line), o.after+":") {
		o.crash()
	}
	return len(line), nil
}
