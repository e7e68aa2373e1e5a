package statemachine

import (
	"fmt"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

func TestANameCanBeRevokedAfterManyOthers(t *testing.T) {
	knownbug.Open(t, "ports-the-list-of-revocations-fills")
	var list Revocations
	for i := range 3000 {
		var err error
		if list, err = list.WithExemptions(fmt.Sprintf("customer-%07d", i), "abcdefghij "); err != nil {
			t.Fatalf("after %d names: %v", i, err)
		}
	}
}
