package main

import (
	"bufio"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
)

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

const wholeLife = `top up: applied, leaving 50000 with 0 held
top up again: condition-failed, leaving 50000 with 0 held
check in: applied, leaving 50000 with 30000 held
capture the first night: applied, leaving 35000 with 15000 held
the hotel repeats that message: applied, leaving 35000 with 15000 held
ask for a suite: insufficient-funds, leaving 35000 with 15000 held
stay a third night: applied, leaving 35000 with 30000 held
freeze the card: applied, leaving 35000 with 30000 held
order dinner: debits-blocked, leaving 35000 with 30000 held
overcharge: exceeds-hold, leaving 35000 with 30000 held
check out early: applied, leaving 13000 with 0 held
charge once more: hold-posted, leaving 13000 with 0 held
thaw the card: applied, leaving 13000 with 0 held
buy a coffee: applied, leaving 13000 with 400 held
add a tip: applied, leaving 13000 with 450 held
save all but 20.00: applied, leaving 2450 with 450 held
pending: 450 for coffee
latest: -10550 for savings, leaving 2450
latest: -22000 for folio 417, leaving 13000
latest: -15000 for folio 417, leaving 35000
latest: +50000 for top-up, leaving 50000
`

// The primary loses its disk while the hotel's hold is partly captured.
func TestACardsLifeWhileThePrimaryIsWiped(t *testing.T) {
	cluster := testcluster.Start(t, 3, 0, nil)
	c, err := newCard(cluster.Config.ClientAddresses(), cluster.Config.Certs)
	cluster.Must(err)
	printed, out := io.Pipe()
	go func() { out.CloseWithError(c.live(t.Context(), out)) }()

	got, lines := "", bufio.NewScanner(printed)
	for lines.Scan() {
		got += lines.Text() + "\n"
		if strings.HasPrefix(lines.Text(), "capture the first night") {
			primary := cluster.AwaitReady()
			cluster.Kill(primary)
			cluster.Must(os.RemoveAll(cluster.Path(primary, "")))
			cluster.StartReplica(primary)
		}
	}
	if got != wholeLife || lines.Err() != nil {
		t.Fatalf("the example ended with the error %v, and printed:\n%s\nwant:\n%s", lines.Err(), got, wholeLife)
	}
}
