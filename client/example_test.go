package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
)

// This example opens two accounts, and sends one transfer twice. The money moves once.
func Example() {
	addresses, stop := startCluster() // a fake, on this machine; a real cluster also needs Options.TLS
	defer stop()
	ctx := context.Background()

	c, err := client.New(client.Options{Addresses: addresses})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	bank, alice := client.NewID(), client.NewID()
	if _, err := c.OpenAccount(ctx, bank, "EUR", client.Unlimited); err != nil {
		log.Fatal(err)
	}
	if _, err := c.OpenAccount(ctx, alice, "EUR", 0); err != nil {
		log.Fatal(err)
	}

	wages := client.Transfer{ID: client.NewID(), Debit: bank, Credit: alice, Amount: 2500}
	for range 2 {
		receipt, err := c.Transfer(ctx, wages)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%v at position %d, duplicate: %v\n", receipt.Outcome, receipt.Position, receipt.Duplicate)
	}

	account, _, err := c.Balance(ctx, alice)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("alice has", account.Balance)
	// Output:
	// applied at position 3, duplicate: false
	// applied at position 3, duplicate: true
	// alice has 2500
}

// This example handles every way in which a transfer can end. Here no replica can be reached,
// so the transfer is never sent, and the client can say for certain that it did not commit.
func ExampleClient_Transfer() {
	c, err := client.New(client.Options{Addresses: []string{"127.0.0.1:0"}, Timeout: 50 * time.Millisecond})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	transfer := client.Transfer{ID: client.NewID(), Debit: client.NewID(), Credit: client.NewID(), Amount: 250}
	receipt, err := c.Transfer(context.Background(), transfer)
	switch {
	case errors.Is(err, client.ErrUnknown):
		fmt.Println("it may have committed: send the same transfer again to find out")
	case errors.Is(err, client.ErrRefused):
		fmt.Println("this call committed nothing")
	case receipt.Outcome != client.Applied:
		fmt.Println("the ledger declined:", receipt.Outcome)
	default:
		fmt.Println("paid")
	}
	// Output: this call committed nothing
}
