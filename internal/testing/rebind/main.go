// Rebind makes a copy of a data directory pass for its original, as an image of a whole device does.
// It is for checkers that import nothing from ledgerlog, such as blackbox.
//
//	rebind DIR
package main

import (
	"log"
	"os"

	"github.com/ledgerlog/ledgerlog/internal/testing/image"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: rebind DIR")
	}
	if err := image.Rebind(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}
