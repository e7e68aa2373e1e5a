// Package endtoend tests clients against real replica processes on loopback.
package endtoend

import (
	"os"
	"testing"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
)

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

func TestAClusterCommitsAPayment(t *testing.T) {
	c := testcluster.Start(t, 3, 0, nil)
	payment := client.Transfer{ID: client.NewID(), Debit: testcluster.Bank, Credit: testcluster.Alice, Amount: 1}
	receipt, err := c.Client(client.Options{}).Transfer(t.Context(), payment)
	if err != nil || receipt.Position != 3 {
		t.Fatalf("got %+v and %v, want a receipt for position 3", receipt, err)
	}
}
