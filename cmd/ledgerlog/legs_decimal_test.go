package main

import (
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

func TestNoAmountWithADecimalCommaPassesForTwoFields(t *testing.T) {
	knownbug.Open(t, "client-legs-with-a-decimal-comma-pay")
	for _, amount := range []string{"25,5", "25,00€", "1234,567"} {
		if legs, err := readLegs(strings.NewReader("debit,credit,amount,note\na,b," + amount)); err == nil {
			t.Errorf("%s pays %d", amount, legs[0].Amount)
		}
	}
}
