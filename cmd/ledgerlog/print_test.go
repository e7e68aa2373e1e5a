package main

import "github.com/ledgerlog/ledgerlog/client"

// A real cluster cannot show this for certain, since the client may send a first call twice.
func Example_onlyADuplicateIsAlreadyCommitted() {
	op := client.Transfer{ID: client.ID{'w'}, Debit: client.ID{'a'}, Credit: client.ID{'b'}, Amount: 1}.Op()
	for _, duplicate := range []bool{false, true} {
		_ = format{}.printReceipt(op, client.Receipt{Position: 3, Outcome: client.Applied, Duplicate: duplicate}, 0)
	}
	// Output:
	// #3 1970-01-01T00:00:00.000Z applied: 1 from a to b, id w
	// #3 1970-01-01T00:00:00.000Z applied: 1 from a to b, id w (already committed)
}
