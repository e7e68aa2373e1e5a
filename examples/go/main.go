// This example opens two accounts with the Go client, and sends one transfer between them twice.
// The money moves once. Start `ledgerlog dev`, and then:
//
//	go run ./examples/go
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/ledgerlog/ledgerlog/client"
)

func main() {
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	addresses := cmp.Or(os.Getenv("LEDGERLOG_ADDRESS"), "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402")
	credentials, err := client.LoadTLS(cmp.Or(os.Getenv("LEDGERLOG_CERTS"), ".ledgerlog-dev/certs"), "write")
	if err != nil {
		return err
	}
	// One client is enough for a whole process. It batches, retries and fails over.
	ledger, err := client.New(client.Options{Addresses: strings.Split(addresses, ","), TLS: credentials})
	if err != nil {
		return err
	}
	defer ledger.Close()

	bank, alice := client.NewID(), client.NewID()
	if _, err := ledger.OpenAccount(ctx, bank, "EUR", client.Unlimited); err != nil {
		return err
	}
	if _, err := ledger.OpenAccount(ctx, alice, "EUR", 0); err != nil {
		return err
	}

	// The id is the idempotency key. Store it before the first attempt, so that a retry can reuse it.
	wages := client.Transfer{ID: client.NewID(), Debit: bank, Credit: alice, Amount: 2500, Memo: []byte("May")}
	for range 2 {
		receipt, err := ledger.Transfer(ctx, wages)
		switch {
		case errors.Is(err, client.ErrIDExpired), errors.Is(err, client.ErrIDInDoubt):
			return fmt.Errorf("it may have been paid long ago; look for id %v in your own records: %w", wages.ID, err)
		case errors.Is(err, client.ErrUnknown):
			return fmt.Errorf("it may have been paid; send id %v again to find out: %w", wages.ID, err)
		case err != nil:
			return fmt.Errorf("this attempt paid nothing: %w", err)
		case receipt.Outcome != client.Applied:
			return fmt.Errorf("the ledger declined: %v", receipt.Outcome)
		}
		fmt.Printf("paid at position %d; duplicate: %v\n", receipt.Position, receipt.Duplicate)
	}

	account, _, err := ledger.Balance(ctx, alice)
	if err != nil {
		return err
	}
	fmt.Println("alice has", account.Balance)
	return nil
}
